# Search, and GeoTIFF

## Where a search finds titles and extents

A version's record has only its name, shape and variables. The rest is in its blobs, of which each gateway has a copy.

| Option | Outcome |
|---|---|
| Add a summary to the record | Rejected. Earlier releases' datasets would need a second mechanism, an append does not load the first time step, and every node holds every record. |
| **Load the metadata, and cache an overview in the gateway** | Chosen. The cache has 2 MiB, or about 2,000 datasets, and is emptied when it is full. |

A request examines 256 datasets, so its memory and time are bounded. A search of more than 2,000 datasets thus loads all their metadata each time; that was not timed.
Dates are compared in the Gregorian calendar, because 31 December would otherwise be an error for every cluster that has one dataset of 360 days.

The first version missed a saved mean on its last day: a reduced axis ends at its last step, whereas the bounds of a step exclude their end.

## GeoTIFF without libgeotiff

libgeotiff loads PROJ, libcurl and their dependencies, 44 libraries in all, to write three tags. libtiff alone writes them, and is loaded on demand.
All bands of a TIFF have one type, so flags become floating-point numbers. The limit of 4,096 bands bounds the memory of their descriptions in a gateway.
Python has no method for it: its writers are separate code, and the command line and `format=geotiff` share one.
