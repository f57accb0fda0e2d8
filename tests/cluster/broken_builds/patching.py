"""Utilities of the broken builds, whose `prepare_fork` changes the product inside a fork server."""


def wrap_attribute(owner, name):
    """Replace `owner.name` by the decorated function, which takes the original as its first argument."""

    def install(replacement):
        original = getattr(owner, name)
        setattr(owner, name, lambda *arguments, **options: replacement(original, *arguments, **options))

    return install


def read_marked_patient(data_directory):
    import polars as pl  # Not before the fork, because its threads would not survive it.

    return pl.read_parquet(next(data_directory.rglob("marked-*.parquet")))["code"][0]
