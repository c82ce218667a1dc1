"""NumPy and SciPy forms of the filters of lags, levels and regions, written from the manual.

Arrays have time first. Missing values are NaN.
"""

import numpy as np
import scipy.stats
import shapely

EARTH_RADIUS = 6371.0


def shift_steps(values, positions, lag):
    """Returns for each step the values of the step `lag` positions earlier."""
    indices = np.searchsorted(positions, positions - lag).clip(0, len(positions) - 1)
    is_present = positions[indices] == positions - lag
    return np.where(is_present.reshape(-1, *[1] * (values.ndim - 1)), values[indices], np.nan)


def fit_lines(values, covariates):
    """Returns the slope, intercept, slope_error, count and correlation of each cell."""
    covariates = np.broadcast_to(covariates, values.shape)
    is_valid = ~np.isnan(values + covariates)
    names = ("slope", "intercept", "slope_error", "correlation")
    fits = {name: np.full(values.shape[1:], np.nan) for name in names}
    for cell in np.ndindex(values.shape[1:]):
        index = (is_valid[:, *cell], *cell)
        x, y = covariates[index], values[index]
        if len(set(x)) > 1:
            fit = scipy.stats.linregress(x, y)
            residuals = y - y.mean() - fit.slope * (x - x.mean())
            fits["slope"][cell], fits["intercept"][cell] = fit.slope, fit.intercept
            fits["correlation"][cell] = fit.rvalue if len(set(y)) > 1 else np.nan
            if len(x) > 2:
                # `fit.stderr` has only half of the digits for a close fit.
                error = np.sqrt((residuals**2).mean() / (len(x) - 2) / x.var())
                assert np.isclose(
                    error, np.nan_to_num(fit.stderr), atol=1e-6 * (1 + abs(fit.slope))
                )
                fits["slope_error"][cell] = error
    return fits | {"count": is_valid.sum(0).astype(float)}


def reduce_cells(values, weights, axis):
    """Returns the weighted statistics along `axis`. Cells of weight 0 do not count."""
    values = np.ma.masked_array(values, np.isnan(values) | (weights == 0))
    weights = np.ma.masked_array(np.broadcast_to(weights, values.shape), values.mask)
    mean = (values * weights).sum(axis, keepdims=True) / weights.sum(axis, keepdims=True)
    variance = ((values - mean) ** 2 * weights).sum(axis) / weights.sum(axis)
    statistics = {
        "mean": mean.squeeze(axis),
        "sum": (values * weights).sum(axis),
        "min": values.min(axis),
        "max": values.max(axis),
        "var": variance,
        "std": np.ma.sqrt(variance),
    }
    return {name: np.ma.filled(array, np.nan) for name, array in statistics.items()} | {
        "count": np.asarray(values.count(axis), float),
        "area": np.ma.filled(weights.sum(axis), 0),
    }


def reduce_levels(values, bounds, level_range=(-np.inf, np.inf)):
    """`values` has the levels second, and `bounds` a row for each."""
    thicknesses = np.diff(np.clip(bounds, *level_range))
    statistics = reduce_cells(values, thicknesses[:, :, None], 1)
    names = {"integral": "sum", "thickness": "area"}
    return {
        name: statistics[names.get(name, name)]
        for name in ("integral", "mean", "min", "max", "count", "thickness")
    }


def find_column_level(column, levels, threshold, reference_level):
    """`levels` are in the order of the search."""
    if reference_level is None:
        first = np.argmax(~np.isnan(column))
        levels, differences = levels[first:], column[first:] - threshold
        side = np.sign(differences[0])
        is_reached, targets = side * differences <= 0, np.zeros(len(levels))
    else:
        reference_level = max(reference_level, levels[0], key=abs)
        reference = np.interp(abs(reference_level), abs(levels), column)
        is_beyond = abs(levels) > abs(reference_level)
        levels = np.r_[reference_level, levels[is_beyond]]
        differences = np.r_[reference, column[is_beyond]] - reference
        is_reached = abs(differences) >= threshold if threshold > 0 else differences <= threshold
        targets = np.copysign(threshold, differences)
    index = np.argmax(is_reached | np.isnan(differences))
    if not is_reached[index] or index == 0:
        return levels[0] if is_reached[index] else np.nan
    share = (targets[index] - differences[index - 1]) / (
        differences[index] - differences[index - 1]
    )
    return levels[index - 1] + share * (levels[index] - levels[index - 1])


def find_levels(values, levels, threshold, reference_level=None):
    return np.apply_along_axis(find_column_level, 1, values, levels, threshold, reference_level)


def compute_cell_areas(lat_bounds, lon_bounds):
    heights = np.diff(np.sin(np.radians(lat_bounds)))
    return EARTH_RADIUS**2 * heights * np.radians(np.diff(lon_bounds)).T


def mask_region(geometry, lat, lon):
    """A centre within the coordinate tolerance of an edge is inside."""
    shape = shapely.geometry.shape(geometry).buffer(1e-4) if geometry else shapely.Polygon()
    return np.any(
        [shapely.intersects_xy(shape, lon + turn, lat[:, None]) for turn in (-360, 0, 360)], 0
    )


def reduce_regions(values, weights, masks):
    """`values` has latitude and longitude last, which the regions replace."""
    regions = [reduce_cells(values, weights * mask, (-2, -1)) for mask in masks]
    return {name: np.stack([region[name] for region in regions], -1) for name in regions[0]}
