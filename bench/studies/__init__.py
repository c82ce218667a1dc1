"""Whole studies, each as a nearcut query and in tuned xarray with Dask."""
