"""Records a site process's traffic in plaintext, below the site's own code and egress log.

It replaces the class through which Python's event loop encrypts and decrypts, so it sees every byte of
every TLS connection. It also reports traffic that takes any other route out of the process.
"""

import errno
import socket
import ssl
import sys
import time
from collections.abc import Callable, Collection, Sequence
from typing import Any

import h11
from msgspec.structs import replace

from mtfed.protocol.base import decode, hash_bytes
from mtfed.protocol.errors import FormatError
from mtfed.protocol.masking import Answer
from mtfed.protocol.rounds import Update
from mtfed.protocol.site_api import POLL, SIGNATURE_HEADER, UPLOAD, PrefixRequest, ProbeRequest, UploadRequest
from mtfed.simulation.history.events import AnswerSent, Leak, Request, UpdateSent, append_event
from mtfed.simulation.history.exchanges import Message, MessageParser, describe_request, describe_response
from mtfed.simulation.history.masks import is_unmasked, list_unmasked_segments
from mtfed.simulation.ports import HOST
from mtfed.simulation.processes.control import Control, SimulatorStep
from mtfed.site.egress import Egress


class TrafficRecorder:
    """The state that the connections of one process share."""

    def __init__(self, control: Control, *, markers: Sequence[bytes], allowed_ports: Collection[int]) -> None:
        self.control = control
        self.markers = markers
        self.allowed_ports = allowed_ports
        self.has_polled = False
        self._uploads: dict[str, tuple[str, bytearray]] = {}
        """By path, the digest and the bytes so far."""
        self.prefix = b""
        """The bytes that the last `PrefixRequest` has completed."""
        self._signing_times: dict[str, list[float]] = {}
        """By signature. Equal requests have the same one."""

    def install_hooks(self) -> None:
        RecordedTlsObject.recorder = self
        ssl.SSLContext.sslobject_class = RecordedTlsObject
        create_headers = self._wrap_signing(Egress._create_headers)  # noqa: SLF001
        Egress._create_headers = create_headers  # type: ignore[method-assign]  # noqa: SLF001
        sys.addaudithook(self._audit_socket)
        for socket_class in (socket.socket, ssl.SSLSocket):
            for name in ("send", "sendall"):
                setattr(socket_class, name, self._wrap_send(getattr(socket_class, name)))

    def pop_signing_time(self, message: Message) -> float | None:
        """Return None for headers that are sent again, except by aiohttp's own retry of a GET."""
        assert isinstance(message.head, h11.Request)
        signature = message.get_header(SIGNATURE_HEADER)
        times = self._signing_times.pop(signature, [])
        if remaining_times := times if message.head.method == b"GET" else times[:-1]:
            self._signing_times[signature] = remaining_times
        return times[-1] if times else None

    def report_leak(self, description: str) -> None:
        leak = Leak(client=self.control.name, time=time.monotonic(), description=description)
        append_event(self.control.history_path, leak)

    def search_markers(self, data: bytes) -> None:
        for marker in self.markers:
            if marker in data:
                self.report_leak(f"outbound data contains the patient data marker {marker!r}")

    def inspect_upload(self, path: str, upload: UploadRequest) -> None:
        """Assemble the pieces of an update or an answer, and record what the whole contains."""
        digest, received = self._uploads.get(path, ("", bytearray()))
        if digest != upload.digest:
            received = bytearray(self.prefix if upload.offset == len(self.prefix) else b"")
        self._uploads[path] = upload.digest, received
        if not upload.data or upload.offset > len(received):
            return
        received[upload.offset :] = upload.data
        if len(received) == upload.size:
            payload = bytes(self._uploads.pop(path)[1])
            if upload.offset:
                self.search_markers(payload)
            try:
                append_event(self.control.history_path, self._describe_payload(path, payload))
            except FormatError as error:
                if hash_bytes(payload) == upload.digest:
                    self.report_leak(f"the upload for round {upload.round_number} is no update: {error}")

    def _describe_payload(self, path: str, payload: bytes) -> UpdateSent | AnswerSent:
        if path == UPLOAD.path:
            update = decode(payload, Update)
            return UpdateSent(
                client=self.control.name,
                time=time.monotonic(),
                round_number=update.round_number,
                unmasked_segments=list_unmasked_segments(update),
                has_plaintext_bounds=bool(update.bound_exponents),
            )
        answer = decode(payload, Answer)
        return AnswerSent(
            client=self.control.name,
            time=time.monotonic(),
            round_number=answer.round_number,
            sealed_set_hash=answer.sealed_set_hash,
            segments=tuple(answer.shares),
        )

    def _audit_socket(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event not in ("socket.connect", "socket.sendto", "socket.sendmsg"):
            return
        address = arguments[1]
        if isinstance(address, tuple) and (address[0] != HOST or address[1] not in self.allowed_ports):
            self.report_leak(f"{event} to {address[0]}:{address[1]}, which is not a replica")

    def _wrap_signing(self, create_headers: Callable[..., dict[str, str]]) -> Callable[..., dict[str, str]]:
        def create_timed_headers(*arguments: Any) -> dict[str, str]:
            headers = create_headers(*arguments)
            self._signing_times.setdefault(headers[SIGNATURE_HEADER], []).append(time.monotonic())
            return headers

        return create_timed_headers

    def _wrap_send(self, send: Callable[..., Any]) -> Callable[..., Any]:
        def send_inspected(connection: socket.socket, data: bytes, *arguments: Any) -> Any:
            self.search_markers(bytes(data))
            return send(connection, data, *arguments)

        return send_inspected


class RecordedTlsObject(ssl.SSLObject):
    recorder: TrafficRecorder
    _request_parser: MessageParser | None = None
    _response_parser: MessageParser
    _request: Request | None = None

    def write(self, data: Any) -> int:
        size = super().write(data)
        if self._request_parser is None:
            self._request_parser = MessageParser(parses_requests=True)
            self._response_parser = MessageParser(parses_requests=False)
        plaintext = bytes(data[:size])
        self.recorder.search_markers(plaintext)
        try:
            for message in self._request_parser.parse_messages(plaintext):
                request, body = describe_request(
                    self.recorder.control.name, message, self.recorder.report_leak
                )
                self._request = request = replace(request, signed_at=self.recorder.pop_signing_time(message))
                self._raise_if_blocked()
                self._record_request(request, body)
        except h11.ProtocolError as error:
            self.recorder.report_leak(f"outbound data is not HTTP: {error}")
        return size

    def read(self, len: int = 1024, buffer: Any = None) -> Any:
        result: Any = super().read(len, buffer)
        if self._request is not None:
            self._raise_if_blocked()
            control = self.recorder.control
            plaintext = result if buffer is None else bytes(buffer[:result])
            for message in self._response_parser.parse_messages(plaintext):
                response = describe_response(self._request, message)
                append_event(control.history_path, response)
                receipt = response.receipt
                if receipt and control.report_step(SimulatorStep.RECEIPT_ARRIVED, receipt.round_number):
                    raise ConnectionResetError(errno.ECONNRESET, "the simulator dropped the response")
        return result

    def _record_request(self, request: Request, body: object) -> None:
        append_event(self.recorder.control.history_path, request)
        if isinstance(body, UploadRequest):
            self.recorder.inspect_upload(request.path, body)
        elif isinstance(body, PrefixRequest):
            self.recorder.prefix = self.recorder.prefix[: body.offset] + body.data
            if is_unmasked(body.data):
                self.recorder.report_leak(f"the prefix for round {body.round_number} is not masked")
        elif isinstance(body, ProbeRequest) and body.padding.strip(b"\0"):
            self.recorder.report_leak("the padding of a probe is not all zeros")
        elif request.path == POLL.path and not self.recorder.has_polled:
            self.recorder.has_polled = True
            self.recorder.control.report_step(SimulatorStep.FIRST_POLL, 0)

    def _raise_if_blocked(self) -> None:
        assert self._request is not None
        if self._request.port in self.recorder.control.read_switches().blocked_ports:
            self.recorder.control.report_step(SimulatorStep.SWITCH_APPLIED, 0)
            raise ConnectionResetError(errno.ECONNRESET, "the simulator blocks this replica")
