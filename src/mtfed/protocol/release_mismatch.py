"""Corrects a replica's refusal of a newer site, which every release of the replica words as "too old"."""

import re

from mtfed.protocol.evolution import SUPPORTED_CAPABILITIES, list_missing_capabilities

_REFUSAL = re.compile(r"this site's mtfed is too old .*\(it lacks (.*)\)\. Upgrade it to mtfed (\S+)")
_PLAN_VERSION = re.compile(r"plan_version_([0-9]{1,9})")


def correct_release_refusal(message: str) -> str:
    """Return `message`, unless it asks for a plan version that precedes those of this release."""
    if (match := _REFUSAL.match(message)) and (required := _PLAN_VERSION.search(match[1])):
        own_names = " ".join(list_missing_capabilities(required=SUPPORTED_CAPABILITIES, announced=0))
        if int(required[1]) < min(map(int, _PLAN_VERSION.findall(own_names))):
            return (
                f"this site's mtfed is newer than the coordinator's {match[2]}, and cannot train with it. "
                "Have the alliance upgrade its replicas; the site keeps its identity and state"
            )
    return message
