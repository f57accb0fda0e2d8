"""A model that scores single patients keeps few of their result texts."""

import gc
from datetime import timedelta

import polars as pl

import mtfed
from mtfed.data.rules.code_table import CodeTable
from tests.data.samples import NOW

REQUEST_COUNT, TEXT_COUNT = 10, 10_000
LETTERS = str.maketrans("0123456789", "abcdefghij")


def count_retained_texts():
    tables = (item.table for item in gc.get_objects() if type(item) is CodeTable)
    return sum(table["suffix"].str.contains("(?i)remark").sum() for table in tables)


def test_the_texts_of_earlier_requests_are_discarded(trained_exports):
    model = mtfed.load_model(trained_exports[-1])
    for start in range(0, REQUEST_COUNT * TEXT_COUNT, TEXT_COUNT):
        texts = [f"remark {index}".translate(LETTERS) for index in range(start, start + TEXT_COUNT)]
        events = pl.DataFrame({"time": NOW - timedelta(minutes=50), "code": "NOTE", "text_value": texts})
        model.score(events, NOW)
    assert count_retained_texts() <= REQUEST_COUNT * TEXT_COUNT / 2
