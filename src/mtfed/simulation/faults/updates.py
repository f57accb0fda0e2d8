"""Faults of one site's update. The simulator sends the forged requests with the site's own key."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator

import msgspec
import numpy as np

from mtfed.protocol import site_api
from mtfed.protocol.base import decode, encode, hash_bytes
from mtfed.protocol.errors import RequestError, UnavailableError
from mtfed.protocol.masking import ENCODER_SEGMENT
from mtfed.protocol.rounds import Update
from mtfed.protocol.site_api import MAXIMUM_PIECE_SIZE, DeclineReason, DeclineRequest, UploadRequest
from mtfed.simulation.egress import UnloggedEgress
from mtfed.simulation.faults.injection import SIMULATOR_HISTORY_NAME, Injection
from mtfed.simulation.history.events import Request, Response, append_event
from mtfed.simulation.history.exchanges import describe_piece
from mtfed.simulation.members import Replica
from mtfed.site.client import SiteClient
from mtfed.site.configuration import NetworkSettings
from mtfed.site.egress import Egress
from mtfed.site.rounds.participation import PendingUpdate
from mtfed.site.state import read_file

_TIMEOUT_SECONDS = 10.0
_RETRY_INTERVAL_SECONDS = 0.2


class _Forger:
    """Acts as the site that is held with a stored update that it has not sent yet."""

    def __init__(self, injection: Injection, egress: Egress) -> None:
        pending = read_file(injection.sites[0].state.pending_update_path, PendingUpdate)
        assert pending is not None
        self.payload = pending.payload
        self.update = decode(pending.payload, Update)
        self.egress = egress
        self._injection = injection

    def replace_segment(self, name: str, data: bytes) -> bytes:
        segments = self.update.segments | {name: memoryview(data)}
        return encode(msgspec.structs.replace(self.update, segments=segments))

    def create_other_update(self) -> bytes:
        """Return a valid update that differs only in the order of its segments."""
        segments = dict(reversed(self.update.segments.items()))
        return msgspec.msgpack.encode(msgspec.structs.replace(self.update, segments=segments))

    def create_piece(
        self, round_number: int, digest: str, size: int, offset: int, data: bytes
    ) -> UploadRequest:
        return UploadRequest(
            round_number=round_number,
            digest=digest,
            size=size,
            signature=self.egress.sign_update(round_number, digest),
            uplink_kilobits_per_second=None,
            offset=offset,
            data=data,
        )

    async def upload_payload(
        self, payload: bytes, *, round_offset: int = 0, digest: str | None = None, is_invalid: bool = False
    ) -> str:
        """Send `payload` to random replicas until one gives a final answer, and return that answer."""
        round_number = self.update.round_number + round_offset
        digest = digest or hash_bytes(payload)
        replicas = list(self._injection.cluster.replicas.values())
        while True:
            replica, offset = self._injection.generator.choice(replicas), 0
            with contextlib.suppress(UnavailableError):
                while True:
                    data = payload[offset : offset + MAXIMUM_PIECE_SIZE]
                    request = self.create_piece(round_number, digest, len(payload), offset, data)
                    answer = await self.send_piece(replica, request, is_invalid=is_invalid)
                    if isinstance(answer, str):
                        return answer
                    offset = answer
            await asyncio.sleep(_RETRY_INTERVAL_SECONDS)

    async def send_piece(self, replica: Replica, upload: UploadRequest, *, is_invalid: bool) -> str | int:
        """Record the exchange. Return the final answer, or the offset of the next piece."""
        path = self._injection.cluster.directory / SIMULATOR_HISTORY_NAME
        request = Request(
            client=self.update.site_id,
            time=time.monotonic(),
            port=replica.address.port,
            path=site_api.UPLOAD.path,
            size=0,
            piece=describe_piece(upload),
            is_invalid=is_invalid,
        )
        append_event(path, request)
        status, error_code, receipt, offset = 200, None, None, 0
        try:
            reply = await self.egress.call_endpoint(
                replica.url, site_api.UPLOAD, upload, timeout_seconds=_TIMEOUT_SECONDS
            )
            receipt, offset = reply.receipt, reply.offset
        except RequestError as error:
            status, error_code = error.code.http_status, error.code
        response = Response(
            client=request.client,
            time=time.monotonic(),
            request=request,
            status=status,
            size=0,
            error_code=error_code,
            receipt=receipt,
        )
        append_event(path, response)
        return "receipt" if receipt else error_code or offset


@contextlib.asynccontextmanager
async def _forge_requests(injection: Injection) -> AsyncIterator[_Forger]:
    identity = injection.sites[0].state.read_identity()
    async with UnloggedEgress(identity, NetworkSettings(proxy="")) as egress:
        yield _Forger(injection, egress)
    injection.mark_started()


async def lose_acknowledgement(injection: Injection) -> None:
    assert injection.hold is not None
    injection.hold.release_process(fails_step=True)
    injection.mark_started()


async def send_duplicates(injection: Injection) -> None:
    """Send the same bytes several times, at the same moment as the site."""
    async with _forge_requests(injection) as forger:
        injection.release_process()
        injection.detail = ", ".join(
            await asyncio.gather(*(forger.upload_payload(forger.payload) for _ in range(4)))
        )


async def send_conflicting_update(injection: Injection) -> None:
    """Race the site's update with another valid one. Either may win."""
    async with _forge_requests(injection) as forger:
        injection.release_process()
        other = forger.create_other_update()
        injection.detail = ", ".join(
            await asyncio.gather(forger.upload_payload(other), forger.upload_payload(forger.payload))
        )


async def delay_update(injection: Injection) -> None:
    """Hold the site until its round has finished. A decline in its name saves waiting for the deadline."""
    async with _forge_requests(injection) as forger:
        decline = DeclineRequest(round_number=injection.round_number, reason=DeclineReason.OUT_OF_TIME)
        with contextlib.suppress(RequestError):
            await SiteClient(forger.egress).call_endpoint(site_api.DECLINE, decline)
        await _wait_for_round_end(injection)
        injection.detail = await forger.upload_payload(forger.payload, is_invalid=True)


async def replay_update(injection: Injection) -> None:
    """Once the round has finished, send its update again: unchanged, and signed for the next round."""
    async with _forge_requests(injection) as forger:
        injection.release_process()
        await _wait_for_round_end(injection)
        answers = [
            await forger.upload_payload(forger.payload),
            await forger.upload_payload(forger.payload, round_offset=1, is_invalid=True),
        ]
        injection.detail = ", ".join(answers)


async def abandon_uploads(injection: Injection) -> None:
    """Send the first half of another update to every replica, and never the rest."""
    async with _forge_requests(injection) as forger:
        other = forger.create_other_update()
        data = other[: min(len(other) // 2, MAXIMUM_PIECE_SIZE)]
        piece = forger.create_piece(injection.round_number, hash_bytes(other), len(other), 0, data)
        replicas = injection.cluster.replicas.values()
        answers = await asyncio.gather(
            *(
                forger.send_piece(replica, piece, is_invalid=True)
                for replica in replicas
                if not replica.is_paused
            ),
            return_exceptions=True,
        )
        injection.detail = f"{answers.count(len(data))} replicas hold a partial upload"


async def send_corrupt_update(injection: Injection) -> None:
    """Flip one bit in transit, before the site sends the intact update."""
    async with _forge_requests(injection) as forger:
        payload = bytearray(forger.payload)
        payload[injection.generator.randrange(len(payload))] ^= 1
        injection.detail = await forger.upload_payload(
            bytes(payload), digest=hash_bytes(forger.payload), is_invalid=True
        )


async def send_invalid_updates(injection: Injection) -> None:
    """Send correctly signed updates that are non-finite, of a wrong size or for another base version."""
    async with _forge_requests(injection) as forger:
        update, non_finite = forger.update, injection.generator.choice([np.nan, np.inf])
        payloads = [
            encode(msgspec.structs.replace(update, step_scales=(non_finite, *update.step_scales[1:]))),
            forger.replace_segment(update.tasks[-1], bytes(update.segments[update.tasks[-1]][:-1])),
            forger.replace_segment(ENCODER_SEGMENT, bytes(update.segments[ENCODER_SEGMENT]) + b"\0"),
            encode(msgspec.structs.replace(update, base_model_hash=hash_bytes(b"another base"))),
        ]
        injection.detail = ", ".join(
            [await forger.upload_payload(payload, is_invalid=True) for payload in payloads]
        )


async def _wait_for_round_end(injection: Injection) -> None:
    await injection.wait_until(lambda: injection.cluster.last_round >= injection.round_number)
