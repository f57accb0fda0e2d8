// The fields of a validation summary that the page shows.

const SCORE_FIELDS = { regression: ["r2", "R²"], time_to_event: ["auroc", "concordance"] };
const LOSS_FIELDS = { regression: ["squared_error", "squared error"] };

/** Return the metrics of a task of `type`, by the values of the metric selector. */
export function getMetrics(type) {
  const createMetric = ([field, label], format, options) => ({ field, label, format, ...options });
  return {
    score: createMetric(SCORE_FIELDS[type] ?? ["auroc", "AUROC"], (value) => value.toFixed(3), {
      errorField: "score_standard_error",
    }),
    loss: createMetric(LOSS_FIELDS[type] ?? ["log_loss", "log loss"], (value) => value.toPrecision(4)),
    calibration: createMetric(["predicted_over_observed", "predicted/observed"], (value) => value.toFixed(2), {
      reference: 1,
    }),
  };
}

export function getMetricValue({ field }, summary) {
  return summary?.[field] ?? summary?.[`clipped_${field}`];
}

export function formatLabel({ label }, summary) {
  return summary?.is_clipped ? `clipped ${label}` : label;
}

/** Return the metric with its standard error, or null if `summary` lacks it. */
export function formatMetric(metric, summary) {
  const value = getMetricValue(metric, summary);
  if (value == null) return null;
  const error = summary[metric.errorField];
  return metric.format(value) + (error ? ` ± ${metric.format(error)}` : "") + (summary.is_clipped ? " clipped" : "");
}
