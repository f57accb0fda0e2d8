"""Reading CSV files as people save them. Nothing here imports Polars."""
