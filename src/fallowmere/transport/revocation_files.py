"""Keeps the revoked serial numbers in an X.509 revocation list, the form in which etcd reads them."""

from datetime import UTC, datetime
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from fallowmere.files import write_atomically
from fallowmere.transport.identity import Credentials


def maintain_crl(credentials: Credentials, path: Path) -> Path:
    """Write `credentials.revocations` to `path` now and whenever they grow. Return `path`."""

    def write_crl() -> None:
        write_atomically(path, _encode_crl(credentials.revocations.serials))

    write_crl()
    credentials.revocations.add_observer(write_crl)
    return path


def _encode_crl(serials: frozenset[int]) -> bytes:
    """Return a list that a throwaway key signs: etcd trusts the file and compares only serial numbers."""
    now = datetime.now(UTC)
    builder = x509.CertificateRevocationListBuilder(
        issuer_name=x509.Name.from_rfc4514_string("CN=fallowmere"),
        last_update=now,
        next_update=now,
        revoked_certificates=[x509.RevokedCertificateBuilder(serial, now).build() for serial in serials],
    )
    crl = builder.sign(ec.generate_private_key(ec.SECP256R1()), hashes.SHA256())
    return crl.public_bytes(serialization.Encoding.DER)
