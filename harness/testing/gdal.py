"""Runs GDAL's programs, which stand in for QGIS."""

import json
import os
import subprocess
import tempfile
from pathlib import Path

import numpy as np


def run_gdal(*command, token=None):
    environment = os.environ | ({"GDAL_HTTP_USERPWD": f"token:{token}"} if token else {})
    return subprocess.run(
        list(map(str, command)), capture_output=True, text=True, env=environment, check=False
    )


def describe_raster(source, token=None):
    process = run_gdal("gdalinfo", "-json", source, token=token)
    assert process.returncode == 0, process.stderr
    return json.loads(process.stdout)


def read_raster(source, *options, token=None):
    """Returns float64 values with the dimensions band, row and column. Raises OSError."""
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "raster")
        formats = ["-of", "ENVI", "-ot", "Float64", "-co", "INTERLEAVE=BSQ"]
        process = run_gdal("gdal_translate", "-q", *formats, *options, source, path, token=token)
        if process.returncode != 0:
            raise OSError(process.stderr)
        column_count, row_count = describe_raster(path)["size"]
        return np.fromfile(path).reshape(-1, row_count, column_count)
