add_nearcut_module(gateway nearcut_job nearcut_ingest nearcut_output)
link_pkg_config_packages(gateway blosc libdeflate libpng)

find_path(LEAFLET_DIRECTORY leaflet.min.js PATHS /usr/share/javascript/leaflet REQUIRED)
# Natural Earth's land polygons, which are in the public domain.
find_file(LAND_POLYGONS_PATH ne_50m_land.shp PATHS /usr/share/magics/50m REQUIRED)
embed_files(gateway ${CMAKE_CURRENT_SOURCE_DIR}/web gateway/web/static_files.h
            ${LEAFLET_DIRECTORY}/leaflet.min.js ${LEAFLET_DIRECTORY}/leaflet.css ${LAND_POLYGONS_PATH})
