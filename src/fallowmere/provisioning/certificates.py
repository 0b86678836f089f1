"""P-256 keys, X.509 certificates and signing requests."""

from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Self

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, rsa
from cryptography.hazmat.primitives.asymmetric.types import CertificatePublicKeyTypes
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from fallowmere.config import parse_ip_address
from fallowmere.errors import InputError
from fallowmere.files import write_atomically
from fallowmere.transport.identity import Role, load_certificate

PEM = serialization.Encoding.PEM
AUTHORITY_LIFETIME = timedelta(days=20 * 365)
# A new certificate is valid at once on machines whose clock is behind by up to this much.
CLOCK_SKEW_ALLOWANCE = timedelta(days=1)
MIN_RSA_BITS = 2048


def generate_key() -> ec.EllipticCurvePrivateKey:
    """Return a new P-256 key."""
    return ec.generate_private_key(ec.SECP256R1())


def write_key(path: Path, key: ec.EllipticCurvePrivateKey) -> None:
    """Durably store `key` at `path`, readable only by its owner."""
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    write_atomically(
        path, key.private_bytes(PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    )


def load_or_create_key(path: Path) -> ec.EllipticCurvePrivateKey:
    """Return the key at `path`, which is created if it does not exist."""
    if not path.exists():
        key = generate_key()
        write_key(path, key)
        return key
    try:
        loaded_key = serialization.load_pem_private_key(path.read_bytes(), password=None)
    except (ValueError, TypeError, UnsupportedAlgorithm) as error:
        raise InputError(f"{path} is not an unencrypted private key in PEM format") from error
    if not isinstance(loaded_key, ec.EllipticCurvePrivateKey):
        raise InputError(f"{path} is not an elliptic-curve key")
    return loaded_key


def create_signing_request(key: ec.EllipticCurvePrivateKey, name: str) -> bytes:
    """Return a PEM signing request for `key`."""
    builder = x509.CertificateSigningRequestBuilder().subject_name(_create_subject(Role.CLIENT, name))
    return builder.sign(key, hashes.SHA256()).public_bytes(PEM)


def load_requested_key(path: Path) -> CertificatePublicKeyTypes:
    """Return the public key in the signing request `path`. Its subject and extensions are ignored."""
    try:
        request = x509.load_pem_x509_csr(path.read_bytes())
        key, is_signed = request.public_key(), request.is_signature_valid
    except (OSError, ValueError, UnsupportedAlgorithm) as error:
        raise InputError(f"cannot load signing request {path}: {error}") from error
    if not is_signed:
        raise InputError(f"signing request {path} is not signed by the key that it contains")
    is_strong_rsa = isinstance(key, rsa.RSAPublicKey) and key.key_size >= MIN_RSA_BITS
    is_nist_curve = isinstance(key, ec.EllipticCurvePublicKey) and isinstance(
        key.curve, ec.SECP256R1 | ec.SECP384R1
    )
    if not (is_strong_rsa or is_nist_curve):
        raise InputError(
            f"signing request {path} needs a P-256, P-384 or RSA key of at least {MIN_RSA_BITS} bits"
        )
    return key


@dataclass(frozen=True)
class Signer:
    """The key and self-signed certificate of a certificate authority."""

    key: ec.EllipticCurvePrivateKey
    certificate: x509.Certificate

    @classmethod
    def load_or_create(cls, directory: Path, name: str) -> Self:
        """Return the authority in `directory/name.pem` and `directory/name-key.pem`, creating it once."""
        certificate_path, key_path = directory / f"{name}.pem", directory / f"{name}-key.pem"
        if certificate_path.exists() and not key_path.exists():
            raise InputError(f"{key_path} is missing; restore it to issue certificates")
        key = load_or_create_key(key_path)
        if not certificate_path.exists():
            write_atomically(certificate_path, _create_authority_certificate(key, name).public_bytes(PEM))
        return cls(key, load_certificate(certificate_path))

    def issue_certificate(
        self,
        key: CertificatePublicKeyTypes,
        role: Role,
        name: str,
        hosts: tuple[str, ...],
        lifetime: timedelta,
        serial: int,
    ) -> x509.Certificate:
        """Certify `key` for `lifetime`, under `serial`. A server needs `hosts`."""
        not_after = min(datetime.now(UTC) + lifetime, self.certificate.not_valid_after_utc)
        usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
        builder = _start_certificate(
            _create_subject(role, name), self.certificate.subject, key, not_after, serial
        )
        if hosts:
            usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
            names = [_create_alternative_name(host) for host in hosts]
            builder = builder.add_extension(x509.SubjectAlternativeName(names), critical=False)
        issuer_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key())
        return (
            builder.add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(issuer_id, critical=False)
            .sign(self.key, hashes.SHA256())
        )


def _create_subject(role: Role, name: str) -> x509.Name:
    return x509.Name(
        [
            x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, role.value),
            x509.NameAttribute(NameOID.USER_ID, name),
        ]
    )


def _create_alternative_name(host: str) -> x509.GeneralName:
    address = parse_ip_address(host)
    return x509.DNSName(host) if address is None else x509.IPAddress(address)


def _start_certificate(
    subject: x509.Name,
    issuer: x509.Name,
    key: CertificatePublicKeyTypes,
    not_after: datetime,
    serial: int,
) -> x509.CertificateBuilder:
    return (
        x509.CertificateBuilder(
            issuer_name=issuer,
            subject_name=subject,
            public_key=key,
            serial_number=serial,
        )
        .not_valid_before(datetime.now(UTC) - CLOCK_SKEW_ALLOWANCE)
        .not_valid_after(not_after)
    )


def _create_authority_certificate(key: ec.EllipticCurvePrivateKey, name: str) -> x509.Certificate:
    subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, f"fallowmere {name}")])
    key_usage = x509.KeyUsage(
        digital_signature=False,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=True,
        crl_sign=False,
        encipher_only=False,
        decipher_only=False,
    )
    not_after = datetime.now(UTC) + AUTHORITY_LIFETIME
    return (
        _start_certificate(subject, subject, key.public_key(), not_after, x509.random_serial_number())
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        .sign(key, hashes.SHA256())
    )
