"""The description of a site's link, and the control messages of a proxy process."""

from mtfed.protocol.base import Count, NonNegative, Positive, Struct

PAYLOAD_FRACTION = 1448 / 1514
"""The share of a link's rate that is TCP payload, with full Ethernet frames and TCP timestamps."""


class Link(Struct, frozen=True, kw_only=True):
    """Rates include packet headers, as in `tc`. None means unlimited."""

    uplink_kilobits_per_second: Positive | None = None
    downlink_kilobits_per_second: Positive | None = None
    round_trip_milliseconds: NonNegative = 0.0


class ByteCounts(Struct, frozen=True, kw_only=True):
    """The delivered TCP payload, which includes TLS and HTTP."""

    uplink: Count
    downlink: Count


class ProxyStatus(Struct, frozen=True, kw_only=True):
    """A proxy process reads lines of `{site: Link}`, and answers each with `{site: ProxyStatus}`."""

    port: Count
    byte_counts: ByteCounts
