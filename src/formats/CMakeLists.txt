add_nearcut_module(formats nearcut_storage)
link_pkg_config_packages(formats netcdf hdf5 blosc libdeflate liblz4 libzstd)
