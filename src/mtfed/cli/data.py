"""`mtfed data`: creating, converting and describing datasets."""

import shlex
from pathlib import Path
from typing import Annotated

import typer

from mtfed.cli.output import (
    JsonOption,
    OutputDirectoryOption,
    print_json,
    print_line,
    print_table,
    print_warning,
    show_progress,
)
from mtfed.data.rules.records import RULES_FILE, CodeRules, DataRules, read_rules
from mtfed.data.schema import DEFAULT_CODE_COUNT, format_features, write_features
from mtfed.protocol.base import format_json
from mtfed.storage.files import write_atomically

app = typer.Typer(help="Create, convert and describe datasets.", no_args_is_help=True)

MedsArgument = Annotated[Path, typer.Argument(help="A MEDS directory.", show_default=False)]
SiteCountOption = Annotated[int, typer.Option("--sites", "--site-count", help="The number of sites.")]
SeedOption = Annotated[int, typer.Option(min=0, max=10**12, help="The random seed.")]
CodeCountOption = Annotated[
    int, typer.Option(help="Keep this many codes: those that the most subjects have.")
]


def _refuse_existing_file(path: Path | None) -> Path | None:
    if path is not None and path.exists():
        raise typer.BadParameter(f"{path} exists; choose a new file")
    return path


OutputFileOption = Annotated[
    Path | None, typer.Option(help="The file to create, instead of printing.", callback=_refuse_existing_file)
]


@app.command("synthesize")
def synthesize_data(
    output_directory: OutputDirectoryOption,
    site_count: SiteCountOption = 240,
    seed: SeedOption = 0,
    variant: Annotated[
        str, typer.Option(help="default, nonlinear, sparse, holdout, hospital, hospital-holdout or large.")
    ] = "default",
    subject_count: Annotated[
        int | None,
        typer.Option(
            help="The total over all sites. At 240 sites, the default is 120,000, or 1 million if large."
        ),
    ] = None,
    code_count: Annotated[
        int | None, typer.Option(help="Of the large variant. The default is 50,000.")
    ] = None,
    only: Annotated[
        str | None,
        typer.Option(help="Write only these sites, and the test set if it is named, such as 0-59,72,test."),
    ] = None,
) -> None:
    """Write a synthetic 14-task cohort, with the files that simulate it."""
    from mtfed.simulation.synthetic.synthesis import parse_selection, synthesize_cohort

    site_indexes, includes_test_set = (None, True) if only is None else parse_selection(only)
    with show_progress() as report_progress:
        synthesize_cohort(
            output_directory,
            site_count=site_count,
            seed=seed,
            variant=variant,
            subject_count=subject_count,
            code_count=code_count,
            site_indexes=site_indexes,
            includes_test_set=includes_test_set,
            report_progress=report_progress,
        )
    if site_indexes is None:
        _print_next_step(output_directory, site_count)
    else:
        print_line(f"Wrote {len(site_indexes)} of the {site_count} sites to {output_directory}.")


@app.command("partition")
def partition_data(
    directory: MedsArgument,
    output_directory: OutputDirectoryOption,
    site_count: SiteCountOption = 20,
    seed: SeedOption = 0,
    code_count: CodeCountOption = DEFAULT_CODE_COUNT,
    is_uniform: Annotated[
        bool, typer.Option("--uniform", help="Give every site the same size and every task.")
    ] = False,
    omit_task: Annotated[list[str] | None, typer.Option(help="Omit this task's labels. Repeatable.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Split a labelled dataset into sites and a test set, with the files that simulate them."""
    from mtfed.simulation.dataset_partition import partition_dataset

    with show_progress() as report_progress:
        summary = partition_dataset(
            directory,
            output_directory,
            site_count=site_count,
            seed=seed,
            code_count=code_count,
            is_uniform=is_uniform,
            omitted_tasks=omit_task or (),
            report_progress=report_progress,
        )
    for task in summary.skipped_tasks:
        print_warning(f"task {task} was skipped: it has no Boolean or numeric labels")
    if as_json:
        print_json(summary)
        return
    tasks = sorted({task for counts in summary.label_counts.values() for task in counts})
    rows = (
        [name, subject_count, *(summary.label_counts[name].get(task) for task in tasks)]
        for name, subject_count in summary.subject_counts.items()
    )
    print_table(["site", "subjects", *tasks], rows, title="Labels per site")
    _print_next_step(output_directory, site_count)


def _print_next_step(output_directory: Path, site_count: int) -> None:
    scenario = shlex.quote(str(output_directory / "scenario.toml"))
    print_line(f"Wrote {site_count} sites and a test set to {output_directory}. To train on them:")
    print_line(f"  mtfed simulate {scenario} --output-directory run")


@app.command("prepare")
def prepare_data(
    directory: MedsArgument,
    output: Annotated[
        Path | None, typer.Option(help="The rules file to create or extend, for a read-only directory.")
    ] = None,
    accept: Annotated[
        bool,
        typer.Option("--accept", help="State every proposal, so that it applies under a privacy budget."),
    ] = False,
) -> None:
    """Propose the rules for reading another tool's MEDS directory, and store them in metadata/rules.toml."""
    from mtfed.data.legacy import resolve_directory
    from mtfed.data.preparation import prepare_directory

    path = output or directory / RULES_FILE
    with show_progress():
        prepare_directory(resolve_directory(directory), path, accepts=accept)
    rules = read_rules(path) or DataRules()
    counts = {
        name: len({code for section in (rules.stated, *rules.proposed) for code in getattr(section, name)})
        for name in CodeRules.__struct_fields__
    }
    print_table(["rule", "codes"], ([name, count] for name, count in counts.items() if count))
    print_line(f"Review {path}. A rule under [stated] overrides a proposal.")


@app.command("summarize")
def summarize_data(directory: MedsArgument, output: OutputFileOption = None) -> None:
    """Write a site's shareable summary for `data schema`: rounded counts and scalings of its common codes."""
    from mtfed.data.summary import summarize_site

    with show_progress():
        summary = summarize_site(directory)
    if output is None:
        typer.echo(format_json(summary), nl=False)
    else:
        write_atomically(output, format_json(summary), mode=0o644)
        print_line(f"Wrote {len(summary.codes)} codes to {output}. Review the file before you share it.")


@app.command("schema")
def derive_schema(
    sources: Annotated[
        list[Path],
        typer.Argument(help="Summaries from `data summarize`, or one MEDS directory that may be shared."),
    ],
    output: OutputFileOption = None,
    code_count: Annotated[
        int | None,
        typer.Option(
            help="Keep this many codes: those that the most subjects have. The default is 64 of those, and "
            "up to 192 more from all families of codes, such as diagnoses and drugs."
        ),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Derive features.csv from sites' summaries or a reference dataset. Every site will see the result."""
    from mtfed.data.derivation import combine_summaries, derive_features
    from mtfed.data.summary import read_summary, summarize_site

    if len(sources) == 1 and not sources[0].is_file():
        features = derive_features(sources[0], code_count=code_count)
    else:
        summaries = {
            str(path): summarize_site(path) if path.is_dir() else read_summary(path) for path in sources
        }
        features = combine_summaries(summaries, code_count=code_count, report_warning=print_warning)
    if output is not None:
        write_features(output, features)
    if as_json:
        print_json(features)
    elif output is None:
        typer.echo(format_features(features).encode(), nl=False)
    else:
        print_line(f"Wrote {len(features)} codes to {output}.")
