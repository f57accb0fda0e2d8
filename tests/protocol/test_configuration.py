import pytest

from mtfed.protocol.configuration import FederationConfiguration, read_toml
from mtfed.protocol.errors import ConfigurationError
from mtfed.simulation.scenario import Scenario
from mtfed.site.configuration import SiteConfiguration

FEDERATION = 'name = "wuyan"\nfeatures = "features.csv"\n[tasks.mortality]\ntype = "binary"\n'


@pytest.mark.parametrize(
    ("value_type", "text", "expected"),
    [
        (FederationConfiguration, "round_second = 10\n" + FEDERATION, "did you mean `round_seconds`"),
        (
            FederationConfiguration,
            FEDERATION + "round_seconds = 10",
            r"`round_seconds` at `\$.tasks.mortality`",
        ),
        (FederationConfiguration, FEDERATION.replace("tasks.", "task."), "did you mean `tasks`"),
        (FederationConfiguration, FEDERATION.replace("binary", "binry"), "did you mean `binary`"),
        (
            FederationConfiguration,
            "xyz = 1\n" + FEDERATION,
            "unknown field `xyz`.*expected one of .*features",
        ),
        (SiteConfiguration, 'data_directory = "."\n[policy]\nallow_tasks = []', "mean `allowed_tasks`"),
        (Scenario, '[[faults]]\nkind = "kil"', "did you mean `kill`"),
    ],
)
def test_a_misspelled_key_or_choice_gets_a_suggestion(tmp_path, value_type, text, expected):
    path = tmp_path / "settings.toml"
    path.write_text(text)
    with pytest.raises(ConfigurationError, match=expected):
        read_toml(path, value_type)


def test_letter_case_of_choices_and_quoted_numbers_do_not_matter(tmp_path):
    path = tmp_path / "federation.toml"
    path.write_text(
        'pace = "CONTINUOUS"\nseed = "7"\n' + FEDERATION.replace("binary", "Binary").replace("wu", "Wu")
    )
    federation = read_toml(path, FederationConfiguration)
    assert (federation.pace, federation.seed, federation.name) == ("continuous", 7, "Wuyan")
    assert federation.tasks["mortality"].type == "binary"


def test_an_invisible_character_is_named(tmp_path):
    path = tmp_path / "federation.toml"
    path.write_text("seed =\u00a07\n" + FEDERATION, encoding="utf-8")
    with pytest.raises(ConfigurationError, match=r"line 1, .*no-break space"):
        read_toml(path, FederationConfiguration)


def test_a_path_in_an_unknown_users_home_is_read_as_a_relative_path(tmp_path):
    path = tmp_path / "site.toml"
    path.write_text('data_directory = "~unknown-user/meds"')
    assert read_toml(path, SiteConfiguration).data_directory == tmp_path / "~unknown-user/meds"


def test_an_encoder_noise_that_would_stall_the_rounds_is_refused(tmp_path):
    path = tmp_path / "federation.toml"
    path.write_text(
        'name = "a"\nfeatures = "a.csv"\ntraining.encoder_noise = 1e30\n[tasks.death]\ntype = "binary"\n'
    )
    with pytest.raises(ConfigurationError, match=r"encoder_noise is 1e\+30, expected at most 1000"):
        read_toml(path, FederationConfiguration).get_settings()
