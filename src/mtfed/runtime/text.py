"""Control characters in users' text, which a terminal would interpret."""

import re

# C0 except the line feed, DEL, C1, the line and paragraph separators, and the bidirectional controls.
_CONTROL_CHARACTER = re.compile(r"[\x00-\x09\x0b-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069]")


def has_control_character(text: str) -> bool:
    return "\n" in text or _CONTROL_CHARACTER.search(text) is not None


def escape_control_characters(text: str) -> str:
    """Replace each control character except the line feed with its JSON escape, so that JSON stays valid."""
    return _CONTROL_CHARACTER.sub(lambda match: f"\\u{ord(match[0]):04x}", text)
