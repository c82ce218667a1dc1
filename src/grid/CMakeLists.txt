add_nearcut_module(grid nearcut_base)
link_pkg_config_packages(grid udunits libzstd)
