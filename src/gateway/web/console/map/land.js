// Draws the land polygons of Natural Earth, which the gateway serves as an ESRI shapefile.

const FILE_HEADER_BYTES = 100;
const RECORD_HEADER_BYTES = 8;
const POLYGON_TYPE = 5;
const PARTS_OFFSET = 44;
const STYLE = { land: "#c2b08d", coast: "#26323a", coastWidth: 0.6 };
// The outlines of smaller islands and lakes would hide the data.
const MIN_OUTLINE_PIXELS = 4;

let ringsPromise;

/** Returns the points in Web Mercator, from 0 to 1 across the world, and their bounds. */
function readRing(view, offset, pointCount) {
  const points = Array.from({ length: pointCount }, (_, index) => {
    const [lon, lat] = [0, 8].map((shift) => view.getFloat64(offset + 16 * index + shift, true));
    return L.CRS.EPSG3857.latLngToPoint({ lat, lng: lon }, 0).divideBy(256);
  });
  return { points, bounds: L.bounds(points) };
}

function parseShapefile(view) {
  const rings = [];
  for (let offset = FILE_HEADER_BYTES; offset < view.byteLength; ) {
    const start = offset + RECORD_HEADER_BYTES;
    const readInteger = (position) => view.getInt32(start + position, true);
    const partCount = readInteger(0) === POLYGON_TYPE ? readInteger(36) : 0;
    const pointsOffset = start + PARTS_OFFSET + 4 * partCount;
    for (let part = 0; part < partCount; ++part) {
      const first = readInteger(PARTS_OFFSET + 4 * part);
      const end = readInteger(part + 1 < partCount ? PARTS_OFFSET + 4 * (part + 1) : 40);
      rings.push(readRing(view, pointsOffset + 16 * first, end - first));
    }
    offset = start + 2 * view.getInt32(offset + 4);
  }
  return rings;
}

function loadRings() {
  ringsPromise ??= fetch("console/vendor/ne_50m_land.shp")
    .then((response) => response.arrayBuffer())
    .then((buffer) => parseShapefile(new DataView(buffer)))
    .catch(() => {
      ringsPromise = undefined;
      return [];
    });
  return ringsPromise;
}

/** The polygons are cut along the edges of the world, which are no coast. */
function isOnWorldEdge({ x, y }) {
  return Math.min(x, 1 - x, 1 - y) < 1e-6;
}

function drawRings(canvas, rings, { x, y, z }, isOutline) {
  const scale = 2 ** z;
  const tileBounds = L.bounds([x / scale, y / scale], [(x + 1) / scale, (y + 1) / scale]);
  const context = canvas.getContext("2d");
  const minSize = isOutline ? MIN_OUTLINE_PIXELS / 256 / scale : 0;
  const isVisible = ({ bounds }) =>
    bounds.intersects(tileBounds) && bounds.min.distanceTo(bounds.max) >= minSize;
  for (const { points } of rings.filter(isVisible)) {
    points.forEach((point, index) => {
      const isGap =
        index === 0 || (isOutline && isOnWorldEdge(point) && isOnWorldEdge(points[index - 1]));
      const position = [(point.x * scale - x) * canvas.width, (point.y * scale - y) * canvas.width];
      context[isGap ? "moveTo" : "lineTo"](...position);
    });
  }
  const lineWidth = STYLE.coastWidth * devicePixelRatio;
  Object.assign(context, { fillStyle: STYLE.land, strokeStyle: STYLE.coast, lineWidth });
  isOutline ? context.stroke() : context.fill("evenodd");
}

/** Returns a layer whose `drawTile(canvas, coordinates)` is asynchronous. */
export function createCanvasLayer(drawTile, { pixelRatio = 1, ...options }) {
  const layer = L.gridLayer(options);
  layer.createTile = (coordinates, done) => {
    const canvas = document.createElement("canvas");
    canvas.width = canvas.height = 256 * pixelRatio;
    drawTile(canvas, coordinates).then(
      () => done(null, canvas),
      (error) => done(error, canvas),
    );
    return canvas;
  };
  return layer;
}

/** The land lies below the data, so it shows where those are missing. The coast lies above. */
export function createLandLayers() {
  return [false, true].map((isOutline) =>
    createCanvasLayer(async (canvas, tile) => drawRings(canvas, await loadRings(), tile, isOutline), {
      zIndex: isOutline ? 3 : 1,
      pixelRatio: devicePixelRatio,
      maxZoom: Infinity,
    }),
  );
}
