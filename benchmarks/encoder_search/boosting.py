"""The reference: one LightGBM model per task, with its settings and tree count chosen on the tuning split."""

import lightgbm
import numpy as np

from benchmarks.encoder_search.channels import LOG_COUNT

_GRID = [(4, 50), (12, 100), (32, 300)]
"""Leaves per tree, and rows per leaf."""


def score_boosting(cohort, *, thread_count):
    scores = {"tuning": {}, "held_out": {}}
    for task_index, task in enumerate(cohort.tasks):
        inputs, labels, masks = {}, {}, {}
        for split, rows in cohort.splits.items():
            mask = masks[split] = ~np.isnan(rows.labels[:, task_index])
            features = rows.features[mask]
            features[features[..., LOG_COUNT] == 0] = np.nan
            inputs[split], labels[split] = features.reshape(len(features), -1), rows.labels[mask, task_index]
        options = {"max_bin": 63, "feature_pre_filter": False, "verbose": -1, "num_threads": thread_count}
        training_set = lightgbm.Dataset(inputs["train"], labels["train"], params=options)
        tuning_set = training_set.create_valid(inputs["tuning"], labels["tuning"])
        options |= {"learning_rate": 0.04, "feature_fraction": 0.15, "lambda_l2": 10}
        options |= {"bagging_fraction": 0.7, "bagging_freq": 1}
        options |= {"objective": "binary" if cohort.is_binary[task_index] else "l2"}
        models = [
            lightgbm.train(
                options | {"num_leaves": leaf_count, "min_data_in_leaf": row_count},
                training_set,
                1500,
                valid_sets=[tuning_set],
                callbacks=[lightgbm.early_stopping(60, verbose=False)],
            )
            for leaf_count, row_count in _GRID
        ]
        model = min(models, key=lambda model: min(model.best_score["valid_0"].values()))
        for split, split_scores in scores.items():
            outputs = np.zeros(len(masks[split]))
            outputs[masks[split]] = model.predict(inputs[split])
            split_scores[task] = cohort.score_task(split, task_index, outputs)
    return scores
