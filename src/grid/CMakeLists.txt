add_nearcut_module(grid nearcut_base)
