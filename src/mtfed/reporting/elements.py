"""A page as a tree of elements. The dashboard builds it in the browser, and `format_html` as a file.

A string is always a text node or an attribute's value, so users' text is never markup.
"""

import html
from collections.abc import Iterable, Sequence

from mtfed.protocol.base import Struct


class Element(Struct, frozen=True, array_like=True):
    tag: str
    attributes: dict[str, str]
    children: "tuple[Element | str, ...]"


def create_element(tag: str, *children: Element | str | None, **attributes: object) -> Element:
    """An attribute's underscores become hyphens, except a trailing one, as in `class_`."""
    names = {name.rstrip("_").replace("_", "-"): str(value) for name, value in attributes.items()}
    return Element(tag, names, tuple(child for child in children if child is not None))


def create_table(headings: Sequence[str], rows: Iterable[Sequence[str]]) -> Element:
    head = create_element("tr", *(create_element("th", heading, scope="col") for heading in headings))
    body = (
        create_element(
            "tr", create_element("th", first, scope="row"), *(create_element("td", cell) for cell in cells)
        )
        for first, *cells in rows
    )
    table = create_element("table", create_element("thead", head), create_element("tbody", *body))
    return create_element("div", table, class_="scroll")


def format_html(node: Element | str) -> str:
    if isinstance(node, str):
        return html.escape(node)
    attributes = "".join(f' {name}="{html.escape(value)}"' for name, value in node.attributes.items())
    return f"<{node.tag}{attributes}>{''.join(map(format_html, node.children))}</{node.tag}>"
