"""The client's configuration file."""

import ipaddress
import json
import os
from dataclasses import dataclass, field
from pathlib import Path
from urllib.parse import urlsplit

from nearcut.errors import ConfigurationError

PathLike = str | os.PathLike[str]


def get_cache_directory() -> Path:
    """Raises RuntimeError if the user has no home directory."""
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "nearcut"


@dataclass(frozen=True)
class ClientConfig:
    endpoints: tuple[str, ...]
    token: str = field(repr=False)
    ca_file: PathLike | None = None

    def __post_init__(self) -> None:
        if not self.endpoints or not all(map(is_http_url, self.endpoints)):
            raise ConfigurationError(
                f"endpoints={list(self.endpoints)!r} must be a list of http:// or https:// URLs"
            )
        for url in map(urlsplit, self.endpoints):
            if url.scheme == "http" and not is_loopback_host(url.hostname or ""):
                raise ConfigurationError(
                    f"the endpoint '{url.geturl()}' would receive the token unencrypted; "
                    "it must start with https:// unless its address is loopback"
                )
        if not (self.token and self.token.isascii() and self.token.isprintable()):
            raise ConfigurationError("'token' is required and must be printable ASCII text")


def is_http_url(text: object) -> bool:
    try:
        url = urlsplit(str(text))
        return url.scheme in ("http", "https") and bool(url.hostname) and url.port != 0
    except ValueError:
        return False


def is_loopback_host(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def make_compression_headers() -> dict[str, str]:
    """Returns the request headers with which a gateway may compress a result stream."""
    mode = os.environ.get("NEARCUT_RESULT_COMPRESSION", "").strip().lower() or "auto"
    if mode not in ("auto", "always", "never"):
        raise ConfigurationError(
            f"NEARCUT_RESULT_COMPRESSION='{mode}' must be auto, always or never"
        )
    offer = "zstd; always" if mode == "always" else "zstd"
    return {} if mode == "never" else {"Nearcut-Result-Compression": offer}


def load_config(path: PathLike | None) -> ClientConfig:
    """Reads `path`, or else the file that NEARCUT_CONFIG names."""
    path = path or os.environ.get("NEARCUT_CONFIG")
    if not path:
        raise ConfigurationError("set NEARCUT_CONFIG to a configuration file such as cluster.json")
    path = Path(path).expanduser().absolute()
    try:
        document = json.loads(path.read_bytes())
        ca_file = path.parent / document["ca_file"] if document.get("ca_file") else None
        return ClientConfig(tuple(document["endpoints"]), document["token"].strip(), ca_file)
    except KeyError as error:
        raise ConfigurationError(f"the configuration '{path}' lacks the key {error}") from None
    except (OSError, ValueError, TypeError, AttributeError) as error:
        raise ConfigurationError(f"cannot read the configuration '{path}': {error}") from error
