"""Giving each column of a source table its role: from `--rename`, from a stored answer, or from its name."""

import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Literal

from mtfed.data.rules.columns import HeaderRules
from mtfed.data.sources.csv.table import normalize_column_name

KNOWN_TIME, END_TIME, AT_START = "known_time", "end_time", "at_start"
STATUS, RETRACTED, MODIFIER, TEXT = "status", "retracted", "modifier", "text_value"
COMPARATOR, SECOND_VALUE, RESULT_ID = "comparator", "second_value", "result_id"
SHARED_ROLES = (KNOWN_TIME, END_TIME, AT_START, STATUS, RETRACTED, MODIFIER, TEXT)
"""Several columns of one table may have such a role."""
ROW_ROLES = ("subject_id", "time", "date", KNOWN_TIME, END_TIME, STATUS, RETRACTED, RESULT_ID)
"""In a table with one column per code, a column with any other role is a code."""
RESULT_ROLES = ("code", "numeric_value", "unit", TEXT, COMPARATOR, SECOND_VALUE, MODIFIER)

_TIME_SUFFIX = r"(?:(?:date|time|dt|dttm|dtm|ts|at|on|instant|inst|stamp|offset|utc|local){1,3}|时间|日期)"
_KNOWN_TIME_STEM = (
    r"stored?|result(?:ed|s|revised)?|issued?|report(?:ed)?|verif(?:y|ied|ication)|validat(?:ed|ion)"
    r"|released?|availab(?:le|ility)|filed|final(?:ized)?|signed|authori[sz]ed|entered|entry|recorded"
    r"|documented|报告|审核|发布|录入"
)
END_TIME_PATTERN = rf".*(?:end|stop|finish(?:ed)?|结束|停止){_TIME_SUFFIX}|end|stop"
_OTHER_STATUS = (
    r"marital|smok|tobacco|code|patient|person|discharge|vital|admi[st](?:ssion|t)|insur|employ|mental"
    r"|perform|fasting|pregnan|encounter|visit|billing|pay|hiv|ecog|asa|婚姻"
)
_ROW_PATTERNS = {
    KNOWN_TIME: rf"(?:lab|test|last)?(?:{_KNOWN_TIME_STEM}){_TIME_SUFFIX}|issued",
    RETRACTED: r"is(?:deleted|cancell?ed|voided|retracted|invalid)|(?:deleted|cancell?ed|voided|retracted"
    r"|notgiven|(?:entered)?inerror|作废|删除)(?:flag|yn|ind|at|标志|标记)?",
}
_RESULT_PATTERNS = {
    "unit": r"(?:value|result|lab|test|measurement|dose|reference)?(?:units?|uom)"
    r"|unitofmeasure|unitsourcevalue|单位",
    TEXT: r"valuetext|resulttext|textresult|valueasstring|valuestring|valuesourcevalue|labresulttext",
    COMPARATOR: r"(?:value|result|valuequantity)?(?:comparator|operator)",
    MODIFIER: r"(?:specimen|spec|sample)(?:type|source|material)(?:desc|description|name)?|specimen|fluid"
    r"|标本(?:类型|种类)?",
    STATUS: rf"(?!{_OTHER_STATUS}).*(?:status(?:desc|description|name|code|text)?|状态)|eventtxt|maraction",
    END_TIME: END_TIME_PATTERN,
}
_SECOND_RESULT_PATTERN = r"(?:result|ord|obs)?value|result|结果"


@dataclass(frozen=True)
class ColumnRoles:
    """It resolves the headers of one import's event files, or of its label files."""

    table: Literal["events", "labels"]
    renames: Mapping[str, str]
    stored: Sequence[HeaderRules] = ()
    is_static: bool = False

    def resolve_header(self, header: Sequence[str]) -> HeaderRules:
        names = {normalize_column_name(name): name.strip() for name in header if name.strip()}
        stated, proposed, is_static = dict[str, str](), dict[str, str](), self.is_static
        for rules in self.stored:
            keys = set(map(normalize_column_name, rules.header))
            if rules.table == self.table and (keys <= names.keys() or keys >= names.keys()):
                stated = _override_roles(stated, rules.stated, names)
                proposed = _override_roles(proposed, rules.proposed, names)
                is_static |= rules.is_static and keys == names.keys()
        stated = _override_roles(stated, self.renames, names)
        taken = {normalize_column_name(stated.get(name, name)) for name in names.values()}
        value_keys = [normalize_column_name(name) for name, role in stated.items() if role == "numeric_value"]
        unit_keys = {key + suffix for key in value_keys for suffix in ("unit", "units", "uom")}
        roles = {}
        for key, name in names.items() if self.table == "events" else ():
            role = proposed.get(name, "unit" if key in unit_keys else propose_role(key, taken))
            if name in stated or role is None or normalize_column_name(role) == key:
                continue
            if role in SHARED_ROLES or normalize_column_name(role) not in taken:
                roles[name] = role
                taken.add(normalize_column_name(role))
        return HeaderRules(
            table=self.table,
            header=tuple(names.values()),
            stated=stated,
            proposed=roles,
            is_static=is_static and "time" not in taken,
        )

    def rename_columns(self, header: Sequence[str]) -> list[str]:
        """Return each column's role, or else its name. That of a static table ends with an empty `time`."""
        rules = self.resolve_header(header)
        roles = rules.proposed | rules.stated
        return [roles.get(name.strip(), name).strip() for name in header] + ["time"] * rules.is_static


def _override_roles(
    roles: Mapping[str, str], newer: Mapping[str, str], names: Mapping[str, str]
) -> dict[str, str]:
    """Add those `newer` roles whose column is in `names`. Each takes its role from any other column."""
    added = {
        names[key]: role for name, role in newer.items() if (key := normalize_column_name(name)) in names
    }
    moved = set(added.values()) - {"", *SHARED_ROLES}
    return {name: role for name, role in roles.items() if role not in moved} | added


def propose_role(key: str, taken: set[str]) -> str | None:
    """`key` is a normalized column name, and `taken` has those of the table's roles and other columns."""
    patterns = _ROW_PATTERNS | (_RESULT_PATTERNS if "code" in taken else {})
    if {"code", "numericvalue"} <= taken and re.fullmatch(_SECOND_RESULT_PATTERN, key):
        return TEXT
    return next((role for role, pattern in patterns.items() if re.fullmatch(pattern, key)), None)


def lacks_end_column(header: Sequence[str], stored: Sequence[HeaderRules]) -> bool:
    """Return whether `header` is a subset of one in `stored`, without a column that was its `end_time`."""
    keys = {normalize_column_name(name) for name in header if name.strip()}
    return any(
        role == END_TIME and normalize_column_name(name) not in keys
        for rules in stored
        if keys <= set(map(normalize_column_name, rules.header))
        for name, role in (rules.proposed | rules.stated).items()
    )


def merge_header_rules(
    stored: Sequence[HeaderRules], added: Sequence[HeaderRules]
) -> tuple[HeaderRules, ...]:
    """Keep one entry for each header that has a role. A changed one moves to the end, where it prevails."""
    entries = {(rules.table, frozenset(rules.header)): rules for rules in stored}
    for rules in added:
        key = rules.table, frozenset(rules.header)
        if (rules.stated or rules.proposed or rules.is_static) and entries.get(key) != rules:
            entries.pop(key, None)
            entries[key] = rules
    return tuple(entries.values())
