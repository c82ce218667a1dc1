"""The real files in SAMPLES_DIRECTORY."""

# The main variable and the target resolution.
RECTILINEAR_SAMPLES = {
    "a1b_360_day.nc": ("air_temperature", 5),
    "atlantic_profiles.nc": ("salinity", 4),
    "ghrsst_l3s_daily": ("sea_surface_temperature", 0.25),
    "ghrsst_l3s_full_day.nc": ("sea_surface_temperature", 0.5),
    "glorys_sea_ice.zarr": ("siconc", 1),
    "gridmet_unsigned.nc": ("air_temperature", 0.5),
    "ncep_air_temperature_6hourly.nc": ("air", 4),
    "oisst_2deg_zlev.nc": ("sst", 5),
    "oisst_l4_20050101.nc": ("analysed_sst", 0.5),
    "ostia_monthly.nc": ("surface_temperature", 2),
    "sea_level_daily": ("GSLA", 0.5),
    "seawifs_l3m_chlorophyll.nc": ("chlor_a", 0.5),
    "sst_cci_l3c_19910916.nc": ("wind_speed", 0.5),
    "tas_noleap_gaussian.nc": ("tas", 5),
    "trmm_3b42_lon_lat.nc": ("precipitation", 0.5),
}
