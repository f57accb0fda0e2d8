"""Derives the metadata of a replica's installation from the project's pyproject.toml."""

import tomllib
from pathlib import Path
from typing import Any

from hatchling.metadata.plugin.interface import MetadataHookInterface
from packaging.requirements import Requirement


class ReplicaMetadataHook(MetadataHookInterface):
    def update(self, metadata: dict[str, Any]) -> None:
        with (Path(self.root).parents[1] / "pyproject.toml").open("rb") as file:
            project = tomllib.load(file)["project"]
        project["dependencies"] = [
            dependency
            for dependency in project["dependencies"]
            if Requirement(dependency).name not in self.config["excluded-dependencies"]
        ]
        metadata.update({key: project[key] for key in metadata["dynamic"]})
