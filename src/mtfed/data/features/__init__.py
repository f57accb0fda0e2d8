"""The channel layout of `Dataset.features`.

Each code of the schema has `CHANNEL_COUNT` channels, computed from the events at or before the
prediction time. Values are standardized by the schema and clipped to +/- `VALUE_LIMIT`. Every
channel of a code without events is 0. A static event (null time) counts as older than all others.

| Channels | Content |
|---|---|
| 0 to 3 | The last, minimum, maximum and mean value |
| 4 | `ln(1 + event count) / 2` |
| 5 | Recency: `1 / (1 + ln(1 + hours since the last event) / 4)`; 1 for a static event |
| 6 to 9 | The mean value in each time bin, oldest first; 0 for a bin without a value |
| 10 to 13 | 1 for each time bin that has an event, oldest first |

The bins are: over 30 days, 1 to 30 days, 8 to 24 hours, and under 8 hours before the prediction time.
MEDS records age as the time of a `MEDS_BIRTH` event, so channels 0 to 3 of that code hold the age.

An entry of `SparseRows` has further channels, which only the built-in encoders of definition version 4 read:

| Channel | Content |
|---|---|
| 14 | The last event's value, clipped to +/- `EXTENDED_VALUE_LIMIT`, less channel 0 |
| 15 | The last event's value less that of the event before it, or 0 unless both have one |
| 16 | `ln(1 + event count in the newest bin) / 2` |
"""

from mtfed.protocol.code_selection import BIRTH_CODE as BIRTH_CODE

FEATURE_FORMAT_VERSION = 5
VALUE_LIMIT = 5.0
EXTENDED_VALUE_LIMIT = 15.0
AGE_MEAN_YEARS = 50.0
AGE_STD_YEARS = 20.0
BIN_EDGE_HOURS = (720, 24, 8)
BIN_COUNT = len(BIN_EDGE_HOURS) + 1

LAST, MINIMUM, MAXIMUM, MEAN, LOG_COUNT, RECENCY = range(6)
SUMMARY_CHANNEL_COUNT = 6
BIN_VALUES = slice(SUMMARY_CHANNEL_COUNT, SUMMARY_CHANNEL_COUNT + BIN_COUNT)
BIN_MASKS = slice(BIN_VALUES.stop, BIN_VALUES.stop + BIN_COUNT)
CHANNEL_COUNT = SUMMARY_CHANNEL_COUNT + 2 * BIN_COUNT
EXCESS, CHANGE, RECENT_LOG_COUNT = range(CHANNEL_COUNT, CHANNEL_COUNT + 3)
ENTRY_CHANNEL_COUNT = RECENT_LOG_COUNT + 1
