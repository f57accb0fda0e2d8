"""Which rules apply: those of a directory, of a site's state, of a model's export, and under a budget."""

from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import asdict, replace

from mtfed.data.meds.directory import IMPORT_FILE
from mtfed.data.rules.records import (
    OPPOSITE_FIELDS,
    RULES_FILE,
    CodeRules,
    DataRules,
    OffsetSeconds,
    Proposal,
    SiteRules,
    StatedRules,
    parse_zone,
    read_rules,
)
from mtfed.protocol.errors import DataError

PREVIOUS_RELEASE_RULES = DataRules(stated=StatedRules(reading="0.4.3"))
"""The rules of an export that a release up to 0.4.3 has written."""

_CODE_FIELDS = CodeRules.__struct_fields__


class _ZoneFile(msgspec.Struct):
    """`IMPORT_FILE`, in which a user may state the hospital's zone for a directory in UTC."""

    utc_offset_seconds: OffsetSeconds | None = None
    time_zone: str | None = None


def read_directory_rules(directory: Path, site_path: Path | None = None) -> DataRules:
    """Read the rules of `directory`, with those that a site keeps for it in the file at `site_path`."""
    rules = read_rules(directory / RULES_FILE) or DataRules()
    rules = replace(rules, stated=merge_stated_rules(rules.stated, _read_zone_file(directory / IMPORT_FILE)))
    return add_site_rules(rules, read_rules(site_path) if site_path else None)


def add_site_rules(rules: DataRules, site_rules: DataRules | None) -> DataRules:
    """Add to a directory's `rules` those of a site's state directory, which prevail."""
    if site_rules is None:
        return rules
    stated = merge_stated_rules(site_rules.stated, rules.stated)
    return replace(rules, stated=stated, proposed=(*site_rules.proposed, *rules.proposed))


def _read_zone_file(path: Path) -> StatedRules:
    try:
        file = msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=_ZoneFile)
        if file.time_zone is not None:
            parse_zone(file.time_zone)
    except FileNotFoundError:
        return StatedRules()
    except (msgspec.DecodeError, UnicodeError, DataError) as error:
        raise DataError(f"cannot read {path}: {error}") from error
    return StatedRules(
        time_zone=file.time_zone,
        standard_offset_seconds=file.utc_offset_seconds,
        times_in_utc=file != _ZoneFile(),
    )


def merge_stated_rules(first: StatedRules, second: StatedRules) -> StatedRules:
    """Return the lines of both. Where they disagree, `first` decides."""
    values: dict[str, Any] = {}
    for name, value in asdict(first).items():
        other_value = getattr(second, name)
        if isinstance(value, tuple):
            overridden = set(getattr(first, OPPOSITE_FIELDS[name]) if name in OPPOSITE_FIELDS else ())
            values[name] = tuple(
                dict.fromkeys([*value, *(item for item in other_value if item not in overridden)])
            )
        elif isinstance(value, dict):
            values[name] = other_value | value
        else:
            values[name] = other_value if value is None or value is False else value
    return StatedRules(**values)


def apply_model_rules(rules: DataRules, model_rules: DataRules | None) -> DataRules:
    """Return the rules for scoring a directory that has `rules` with a model trained under `model_rules`.

    The model's proposals come from a whole cohort, so they replace those of another directory, which may
    have one patient. Such a directory is read like the cohort's newest batch.
    """
    if model_rules is None:
        return rules
    if isinstance(model_rules, SiteRules):
        return model_rules
    stated = merge_stated_rules(rules.stated, model_rules.stated)
    rules = replace(rules, stated=stated, mapping=model_rules.mapping)
    if all(item in rules.proposed for item in model_rules.proposed):
        return rules
    if all(item in model_rules.proposed for item in rules.proposed) and rules.proposed:
        return replace(rules, proposed=model_rules.proposed)
    listed = {code for item in model_rules.proposed for code in (*item.static_codes, *item.timed_codes)}
    has_zones = any(item.time_zones for item in model_rules.proposed)
    own_proposals = (
        replace(
            item,
            time_zones=() if has_zones else item.time_zones,
            **{name: _remove_codes(getattr(item, name), listed) for name in _CODE_FIELDS},
        )
        for item in rules.proposed
    )
    return replace(
        rules, proposed=(*(replace(item, batch=0) for item in model_rules.proposed), *own_proposals)
    )


def _remove_codes(entries: tuple[str, ...] | dict[str, Any], codes: set[str]) -> Any:
    if isinstance(entries, dict):
        return {code: value for code, value in entries.items() if code not in codes}
    return tuple(code for code in entries if code not in codes)


def accept_proposals(rules: DataRules) -> DataRules:
    """State each proposal for all batches, so that it also applies under a privacy budget."""
    stated = rules.stated
    for item in sorted(rules.proposed, key=lambda item: -item.batch):
        stated = merge_stated_rules(stated, _convert_proposal(item))
    return replace(rules, stated=stated)


def _convert_proposal(proposal: Proposal) -> StatedRules:
    """Omit what is only the default. Stated, it would override the schema and exempt a code from checks."""
    is_certain = len(proposal.time_zones) == 1
    codes = {name: getattr(proposal, name) for name in _CODE_FIELDS if name != "static_codes"}
    return StatedRules(
        time_zone=proposal.time_zones[0] if is_certain else None, times=proposal.times, **codes
    )
