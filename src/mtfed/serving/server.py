"""The listener and the process of `mtfed serve`."""

import asyncio
import gc
import logging
import multiprocessing
import signal
import ssl
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Self
from urllib.parse import urlsplit

from aiohttp import web

from mtfed.protocol.errors import ConfigurationError
from mtfed.runtime.concurrency import cancel_tasks, create_background_task
from mtfed.serving.application import ScoringService, is_loopback
from mtfed.serving.models import ExportSource

_MINIMUM_TOKEN_LENGTH = 16
_SWITCH_INTERVAL_SECONDS = 0.0002
"""While a thread loads the next model, a request waits this long for the GIL after each NumPy call."""

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class Listener:
    host: str
    port: int
    token: bytes | None
    context: ssl.SSLContext | None

    @classmethod
    def from_options(cls, address: str, token_path: Path | None, certificate_path: Path | None) -> Self:
        try:
            host, port = (url := urlsplit(f"//{address}")).hostname, url.port
        except ValueError:
            host = port = None
        if not host or port is None:
            raise ConfigurationError(
                f"--listen is {address!r}, but must be HOST:PORT, such as 127.0.0.1:8080"
            )
        if not is_loopback(host) and token_path is None:
            raise ConfigurationError(f"{host} is reachable from other machines, so it needs --token-file")
        token = token_path.read_text(encoding="utf-8-sig").strip().encode() if token_path else None
        if token is not None and len(token) < _MINIMUM_TOKEN_LENGTH:
            raise ConfigurationError(
                f"the token in {token_path} needs {_MINIMUM_TOKEN_LENGTH} characters or more"
            )
        if certificate_path is None:
            return cls(host, port, token, None)
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        try:
            context.load_cert_chain(certificate_path)
        except ssl.SSLError as error:
            raise ConfigurationError(
                f"{certificate_path} must have a certificate and its key in PEM: {error}"
            ) from error
        return cls(host, port, token, context)


async def run_server(source: ExportSource, listener: Listener) -> None:
    """Serve until SIGTERM or SIGINT, and then finish the requests that have begun."""
    runner = web.AppRunner(ScoringService(source, listener.token).create_application(), access_log=None)
    is_stopping = asyncio.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, is_stopping.set)
    sys.setswitchinterval(_SWITCH_INTERVAL_SECONDS)
    gc.freeze()  # A full collection of PyTorch's modules would delay a request by 100 ms.
    await runner.setup()
    follower = create_background_task(source.follow_changes())
    try:
        await web.TCPSite(runner, listener.host, listener.port, ssl_context=listener.context).start()
        _logger.info("listening", extra={"host": listener.host, "port": runner.addresses[0][1]})
        if listener.context is None and not is_loopback(listener.host):
            _logger.warning(
                "patient data crosses the network unencrypted; set --certificate, or use a TLS proxy"
            )
        await is_stopping.wait()
    finally:
        await runner.cleanup()
        await cancel_tasks([follower])
        for (
            process
        ) in multiprocessing.active_children():  # An interrupted export leaves the former one whole.
            process.terminate()
