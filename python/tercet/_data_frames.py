"""Converts a pandas DataFrame to Arrow. pandas is optional, so functions import it once the caller has a DataFrame."""

import warnings
from collections.abc import Iterator
from contextlib import suppress
from datetime import datetime
from typing import Any

import pyarrow as pa

# In microseconds.
_HOUR = 3600 * 10**6
_MAX_ZONE_OFFSET = 14 * _HOUR
_ZONE_OFFSET_STEP = _HOUR // 4


def _parse_times(column: Any) -> Iterator[Any]:
    """Yield `column` as a DatetimeIndex in UTC, once for each notation that all its values have."""
    import pandas as pd

    values = pd.Index(column)
    if isinstance(values, pd.PeriodIndex):
        yield from (values.start_time.tz_localize("UTC"), values.end_time.tz_localize("UTC"))
        return
    notations: list[dict[str, Any]] = [{"unit": unit} for unit in ("ns", "us", "ms", "s", "D")]
    notations += [{"format": pattern} for pattern in ("ISO8601", "%Y", "%Y%m", "%Y%m%d", "%Y%m%d%H%M%S")]
    notations += [{}, {"dayfirst": True}, {"format": "mixed"}]
    for notation in notations:
        with suppress(ArithmeticError, TypeError, ValueError):
            with warnings.catch_warnings():
                warnings.simplefilter("ignore")
                times = pd.DatetimeIndex(pd.to_datetime(values, utc=True, **notation))
            yield times


def _compute_resolution(times: Any) -> int:
    """Return the largest number of microseconds that divides a day and each of the local `times`."""
    import numpy as np

    return int(np.gcd.reduce(times.tz_localize(None).as_unit("us").asi8, initial=24 * _HOUR))


def _has_same_times(index: Any, times: Any, max_offset: int) -> bool:
    """Return whether the DatetimeIndex `index` is `times`, rounded and in a zone up to `max_offset` away."""
    differences = index.as_unit("us").asi8 - times.as_unit("us").asi8
    resolution = _compute_resolution(index)
    # Rounding cannot change times that are multiples of the resolution already.
    rounding_error = 0 if _compute_resolution(times.tz_convert(index.tz)) % resolution == 0 else resolution - 1
    remainders = (differences + _ZONE_OFFSET_STEP // 2) % _ZONE_OFFSET_STEP - _ZONE_OFFSET_STEP // 2
    return bool(
        abs(differences).max() <= rounding_error + max_offset
        and abs(remainders).max() <= rounding_error
        and differences.max() - differences.min() <= rounding_error + _HOUR  # Daylight saving time.
    )


def _is_derived_time_index(index: Any, column: Any) -> bool:
    """Return whether each value of the pandas `index` is that of `column`: parsed, rounded or in another zone."""
    import pandas as pd

    is_present = index.notna()
    if index.inferred_type not in ("datetime64", "datetime", "date", "period") or column[is_present].isna().any():
        return False
    index, column = index[is_present], column[is_present]
    is_period = isinstance(index, pd.PeriodIndex)
    if not is_period:
        index = pd.DatetimeIndex(pd.to_datetime(index, utc=index.inferred_type == "datetime"))
    has_zones = not is_period and index.tz is not None and isinstance(column.dtype, pd.DatetimeTZDtype)
    for times in _parse_times(column):
        zone = getattr(index, "tz", None) or getattr(column.dtype, "tz", None)
        with suppress(ArithmeticError, ValueError):  # A wrong unit can give times that are out of range.
            local_times = times.tz_convert(zone).tz_localize(None)
            if is_period:
                if local_times.to_period(index.freq).equals(index):
                    return True
            elif _has_same_times(index, times, 0 if has_zones else _MAX_ZONE_OFFSET) or any(
                (local_times.to_period(frequency).start_time == index.tz_localize(None)).all() for frequency in "WMQY"
            ):
                return True
    return False


def _describe_value_type(value: Any) -> str:
    if isinstance(value, datetime):
        return "datetime without a zone" if value.tzinfo is None else "datetime with a zone"
    return type(value).__name__.lower()


def _check_time_objects(name: str, column: Any) -> None:
    """Raise ValueError if `column` has objects of several types, which Arrow would all read like the first."""
    if column.dtype == "category":
        column = column.cat.categories  # Arrow converts the unused ones too.
    type_names = sorted(set(map(_describe_value_type, column.dropna()))) if column.dtype == object else []
    if len(type_names) > 1:
        raise ValueError(f"the column {name!r} mixes {' and '.join(type_names)}; convert its values to one type")


def _keep_nanoseconds(array: Any, column: Any) -> Any:
    """Return `array`, or a conversion of `column` if Arrow has cut its pandas objects to microseconds."""
    import pandas as pd

    value_type = array.type.value_type if pa.types.is_dictionary(array.type) else array.type
    if getattr(value_type, "unit", None) != "us" or column.dtype not in (object, "category"):
        return array
    values = column.astype(object)
    if not any(getattr(value, "nanosecond", 0) or getattr(value, "nanoseconds", 0) for value in values.dropna()):
        return array
    if pa.types.is_duration(value_type):
        return pa.array(pd.to_timedelta(values))
    return pa.array(pd.to_datetime(values, utc=value_type.tz is not None))


def convert_data_frame(frame: Any) -> pa.Table:
    """Return a pandas DataFrame's columns and named index levels, without the levels that repeat a column."""
    names = [name for name in frame.index.names if name is not None and name not in frame.columns]
    for level, name in enumerate(frame.index.names):
        if name is None or name in names:
            continue
        index = frame.index.get_level_values(level)
        with suppress(TypeError, ValueError):
            if index.array.equals(frame[name].astype(index.dtype).array):
                continue
        if _is_derived_time_index(index, frame[name]):
            continue
        raise ValueError(f"the index {name!r} differs from the column {name!r}; rename one, or reset_index(drop=True)")
    frame = frame.reset_index(names) if names else frame
    table = pa.Table.from_pandas(frame, preserve_index=False)
    for position, field in enumerate(table.schema):
        if pa.types.is_temporal(field.type.value_type if pa.types.is_dictionary(field.type) else field.type):
            column = frame.iloc[:, position]
            _check_time_objects(field.name, column)
            table = table.set_column(position, field.name, _keep_nanoseconds(table.column(position), column))
    return table
