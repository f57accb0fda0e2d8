"""Print one JSON line of tuning and held-out scores for each candidate and seed.

pip install pandas lightgbm
python -m benchmarks.encoder_search MEDS_DIRECTORY... --candidate '{"has_ramps": true}' --boosting
"""

import argparse
import json
import time
from pathlib import Path

import torch

from benchmarks.encoder_search.boosting import score_boosting
from benchmarks.encoder_search.candidates import Candidate
from benchmarks.encoder_search.cohort import load_cohort
from benchmarks.encoder_search.training import score_candidate


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directories", type=Path, nargs="+")
    parser.add_argument(
        "--candidate", type=json.loads, action="append", default=[], help="its changed fields"
    )
    parser.add_argument("--boosting", action="store_true", help="also score the LightGBM reference")
    parser.add_argument("--seeds", type=int, nargs="+", default=[0])
    parser.add_argument("--device", default="cpu")
    arguments = parser.parse_args()
    if arguments.boosting:
        cohort = load_cohort(arguments.directories, scaling="quantile")
        scores = score_boosting(cohort, thread_count=torch.get_num_threads())
        print(json.dumps({"candidate": "boosting", **scores}), flush=True)
    for scaling in sorted({Candidate(**fields).scaling for fields in arguments.candidate}):
        cohort = load_cohort(arguments.directories, scaling=scaling)
        for fields in (fields for fields in arguments.candidate if Candidate(**fields).scaling == scaling):
            for seed in arguments.seeds:
                start_time = time.monotonic()
                scores = score_candidate(cohort, Candidate(**fields), seed=seed, device=arguments.device)
                seconds = round(time.monotonic() - start_time, 1)
                print(
                    json.dumps({"candidate": fields, "seed": seed, "seconds": seconds, **scores}), flush=True
                )


if __name__ == "__main__":
    main()
