"""Writes HDF5 features that libnetcdf cannot write."""

import ctypes
import ctypes.util

DEFAULT = ctypes.c_int64(0)


def load_library():
    return ctypes.CDLL(ctypes.util.find_library("hdf5_serial"))


def call_hdf5(name, *arguments):
    function = getattr(load_library(), name)
    function.restype = ctypes.c_int64
    return ctypes.c_int64(function(*arguments))


def get_constant(name):
    return ctypes.c_int64.in_dll(load_library(), name)


def add_virtual_variable(path, source_names):
    """Adds v(time, lat, lon) of one cell, whose step i is the variable v of source_names[i]."""
    indices = ctypes.c_uint64 * 3
    file = call_hdf5("H5Fopen", bytes(path), 1, DEFAULT)
    properties = call_hdf5("H5Pcreate", get_constant("H5P_CLS_DATASET_CREATE_ID_g"))
    space = call_hdf5("H5Screate_simple", 3, indices(len(source_names), 1, 1), None)
    step_shape = indices(1, 1, 1)
    step_space = call_hdf5("H5Screate_simple", 3, step_shape, None)
    for index, name in enumerate(source_names):
        call_hdf5("H5Sselect_hyperslab", space, 0, indices(index, 0, 0), None, step_shape, None)
        call_hdf5("H5Pset_virtual", properties, space, name.encode(), b"v", step_space)
    double = get_constant("H5T_NATIVE_DOUBLE_g")
    variable = call_hdf5("H5Dcreate2", file, b"v", double, space, DEFAULT, properties, DEFAULT)
    scale_library = ctypes.CDLL(ctypes.util.find_library("hdf5_serial_hl"))
    for index, name in enumerate((b"time", b"lat", b"lon")):
        scale = call_hdf5("H5Dopen2", file, name, DEFAULT)
        assert scale_library.H5DSattach_scale(variable, scale, index) >= 0
        call_hdf5("H5Dclose", scale)
    call_hdf5("H5Dclose", variable)
    call_hdf5("H5Fclose", file)
