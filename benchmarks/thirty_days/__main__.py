"""Retrains daily on drifting data with late chargebacks, while processes fail and banks join and leave."""

import sys
from pathlib import Path

import click

from benchmarks.cluster.workspace import open_output, output_option
from benchmarks.thirty_days.month import Day, Plan, play_month
from fallowmere.generator import GeneratorSettings


def print_day(label: int | str, day: Day) -> None:
    """Print one line."""
    run = day.run
    click.echo(
        f"day {label}: {day.bank_count} banks, {run.status} after {run.last_round} rounds in "
        f"{run.end_time - run.start_time:.0f} s, {'promoted' if day.is_promoted else 'not promoted'}, "
        f"AP {day.average_precision:.4f}"
    )


@click.command(help=__doc__)
@click.option("--banks", "bank_count", default=10, show_default=True, help="Two of them join later.")
@click.option("--min-rows", default=2000, show_default=True, help="The smallest bank's rows on day 0.")
@click.option("--days", "day_count", default=30, show_default=True)
@click.option("--day-seconds", type=float, help="Use a schedule with this period.  [default: submit daily]")
@click.option("--seed", default=0, show_default=True)
@output_option
def main(
    bank_count: int,
    min_rows: int,
    day_count: int,
    day_seconds: float | None,
    seed: int,
    output_directory: Path | None,
) -> None:
    """Exit with status 1 if a day is missed, the audit fails, or a cold start is better on the last day."""
    data = GeneratorSettings(
        bank_count=bank_count, min_rows=min_rows, seed=seed, regime="drifting", test_frauds=300
    )
    with open_output(output_directory) as directory:
        outcome = play_month(directory.resolve(), Plan(data, day_count, day_seconds=day_seconds), print_day)
    print_day(f"{day_count}, cold", outcome.cold)
    click.echo(f"faults: {dict(outcome.fault_counts)}\nmissed days: {outcome.missed_day_count}")
    click.echo(f"audit: exit code {outcome.audit_exit_code}\n{outcome.audit_output}")
    is_worse = outcome.days[-1].average_precision < outcome.cold.average_precision
    sys.exit(1 if is_worse or outcome.missed_day_count or outcome.audit_exit_code else 0)


if __name__ == "__main__":
    main()
