"""`fallowmere provision`: certificates and start-up bundles."""

from datetime import timedelta
from pathlib import Path

import click

from fallowmere.cli._options import EXISTING_DIRECTORY, EXISTING_FILE, OUTPUT_DIRECTORY
from fallowmere.config import load_run
from fallowmere.plurals import format_count
from fallowmere.provisioning import lifecycle
from fallowmere.provisioning.provision import (
    BUNDLES_DIRECTORY_NAME,
    DEFAULT_LIFETIME,
    provision,
)

_days_option = click.option(
    "--days",
    "lifetime",
    type=click.IntRange(1, 3650),
    default=DEFAULT_LIFETIME.days,
    show_default=True,
    callback=lambda context, parameter, days: timedelta(days=days),
    help="Validity period of the new certificates.",
)
_timeout_option = click.option(
    "--timeout", type=click.FloatRange(min=0), default=30.0, show_default=True, help="In seconds."
)


class _CreateByDefaultGroup(click.Group):
    def parse_args(self, ctx: click.Context, args: list[str]) -> list[str]:
        if args and args[0] not in (*self.commands, *ctx.help_option_names):
            args = ["create", *args]
        return super().parse_args(ctx, args)


@click.group("provision", cls=_CreateByDefaultGroup)
def command() -> None:
    """Create, renew and revoke certificates and start-up bundles.

    `fallowmere provision CONFIG --output DIRECTORY` is short for the command `create`.
    """


@command.command("create")
@click.argument("config", type=EXISTING_FILE)
@click.option(
    "--output", type=OUTPUT_DIRECTORY, required=True, help="Directory of the authority and the bundles."
)
@click.option("--requests", type=EXISTING_DIRECTORY, help="Directory of NAME.csr files from key holders.")
@click.option("--new-category-key", is_flag=True, help="Replace the banks' category key; only for a new run.")
@_days_option
def create_bundles(
    config: Path, output: Path, requests: Path | None, new_category_key: bool, lifetime: timedelta
) -> None:
    """Create or update a bundle for each node and bank in CONFIG. No member's key is ever replaced."""
    # The import compiles kernels, which must not delay a revocation or a signing request.
    from fallowmere.provisioning.run_defaults import complete_run
    from fallowmere.training.job import create_learner

    run = load_run(config)
    # Rejects an unknown model, algorithm or option before any bundle is handed out.
    create_learner(run.training, run.schema)
    signing_requests = lifecycle.find_signing_requests(requests) if requests else None
    completed_run, origin, note = complete_run(run, output)
    result = provision(completed_run, output, signing_requests, lifetime, new_category_key, origin)
    click.echo(
        f"Issued {format_count(len(result.issued), 'certificate')} and kept {len(result.unchanged)}. "
        f"The bundles of run {result.run_id} are in {output / BUNDLES_DIRECTORY_NAME}."
    )
    if note:
        click.echo(note, err=True)
    if result.has_replaced_category_key:
        click.echo(
            "The banks' bundles have a new category.key, for a new run. Every bank must install it, "
            "or else a new key at its category_key_path.",
            err=True,
        )
    if result.category_key_holders:
        click.echo(
            f"The category key is unchanged, and {', '.join(result.category_key_holders)} may still hold it. "
            "For a new run without a coordinator's export as warm_start, --new-category-key replaces it.",
            err=True,
        )
    if result.has_replaced_category_key and run.training.warm_start:
        click.echo("If warm_start is a coordinator's export, the banks need its key instead.", err=True)
    for name in result.without_category_key:
        click.echo(f"No bundle has category.key any more; {name} must get it from another bank.", err=True)
    for name in result.revoked:
        click.echo(f"Skipped {name}, which is revoked; `provision rekey` admits it again.", err=True)
    for name in result.unlisted:
        click.echo(
            f"{name} is not in {config} but is still admitted; `provision revoke` ends that.", err=True
        )


@command.command("request")
@click.argument("name")
@click.option(
    "--output", type=OUTPUT_DIRECTORY, required=True, help="The future bundle directory; gets the key."
)
def create_request(name: str, output: Path) -> None:
    """At a bank: create a key that stays here, and a signing request for the operator."""
    path = lifecycle.write_signing_request(name, output)
    click.echo(f"Send {path} to the operator, and copy the files of the bundle that you get into {output}.")


@command.command("renew")
@click.argument("directory", type=EXISTING_DIRECTORY)
@click.argument("names", nargs=-1)
@_days_option
def renew_certificates(directory: Path, names: tuple[str, ...], lifetime: timedelta) -> None:
    """Issue new certificates for the same keys to NAMES, or to everyone."""
    renewed = lifecycle.renew_certificates(directory, names, lifetime)
    certificates = format_count(len(renewed), "certificate")
    click.echo(f"Renewed {certificates}. Copy the bundles' *.pem files; no restart is needed.")


@command.command("rekey")
@click.argument("directory", type=EXISTING_DIRECTORY)
@click.argument("name")
@click.option("--request", type=EXISTING_FILE, help="Signing request for the new key; else one is created.")
@_days_option
def replace_key(directory: Path, name: str, request: Path | None, lifetime: timedelta) -> None:
    """Issue a certificate for a new key to NAME. If the old key leaked, run `revoke` first."""
    lifecycle.replace_key(directory, name, request, lifetime)
    click.echo(f"Issued a certificate to {name}. Copy its bundle's *.pem files; no restart is needed.")
    if note := lifecycle.restore_category_key(directory, name):
        click.echo(note, err=True)


@command.command("revoke")
@click.argument("directory", type=EXISTING_DIRECTORY)
@click.argument("names", nargs=-1, required=True)
@click.option("--offline", is_flag=True, help="No run is in progress: only update the bundles.")
@_timeout_option
def revoke_members(directory: Path, names: tuple[str, ...], offline: bool, timeout: float) -> None:
    """Revoke every certificate of NAMES, and tell the running cluster."""
    lifecycle.revoke_members(directory, names)
    if offline:
        click.echo("Revoked. Copy revoked.json from each bundle before its holder starts.")
        return
    leader = lifecycle.publish_revocations(directory, timeout, names)
    click.echo(f"Revoked {', '.join(names)}; recorded by {leader}.")


@command.command("publish-revocations")
@click.argument("directory", type=EXISTING_DIRECTORY)
@_timeout_option
def publish_revocations(directory: Path, timeout: float) -> None:
    """Send all revocations to the coordinators. Those restored on new machines wait for this."""
    click.echo(f"Published the revocations; recorded by {lifecycle.publish_revocations(directory, timeout)}.")
