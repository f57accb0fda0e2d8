"""The modules that patch a test's replicas or sites. Assigning a renamed attribute would have no effect."""

import ast
import importlib
from pathlib import Path

ROOT = Path(__file__).parents[2]


def list_missing_attributes(path):
    module = importlib.import_module(".".join(path.relative_to(ROOT).with_suffix("").parts))
    for node in ast.walk(ast.parse(path.read_text())):
        match node:
            case ast.Attribute(value=ast.Name(id=name), attr=attribute, ctx=ast.Store()):
                if name in vars(module) and not hasattr(vars(module)[name], attribute):
                    yield f"{path}: {name}.{attribute}"


def test_every_patched_attribute_exists():
    paths = [path for path in (ROOT / "tests").rglob("*.py") if "\ndef prepare_fork(" in path.read_text()]
    assert paths and [item for path in paths for item in list_missing_attributes(path)] == []
