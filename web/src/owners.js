// Which shard owns what in the frame's epoch, which shards lack a replica, and the ranges that are being moved.
import { byId, isPressed } from "./dom.js";
import { patchAt } from "./frames.js";
import { getJson, repeat } from "./gateway.js";
import { MAP_SIDE, canvasLayer, canvasOf, worldOf } from "./grid.js";

const TILE_SIDE = 64;
const MOVE_SHOWN_TICKS = 10;
const LEAST_LABELLED_PIXELS = 28;
const WARNING_COLOUR = "#f2c14e";
const NOBODY = -1;
/** The longest that a frame waits for its owners. */
const PATIENCE_MS = 1000;
const OPACITY = { land: 26, hatching: 120, border: 170 };
const HATCHING = { every: 7, width: 1 };

/** Converts a cell's Morton key to its tile's, which is small enough for a Number. */
const tileKey = (hex) => Number(BigInt(`0x${hex}`) >> 12n);

/** Each shard's number in the order in which this page has met them. */
const ordinals = new Map();

/**
 * Consecutive hues are a golden angle apart, which keeps the first few far from each other. That works only for
 * consecutive numbers, and ids are not: a cluster may have the shards 0, 1000 and 2000.
 */
function channelsOf(shard) {
  if (!ordinals.has(shard)) ordinals.set(shard, ordinals.size);
  const hue = (200 + ordinals.get(shard) * 137.508) / 30;
  const wave = (turn) => Math.max(-1, Math.min(turn - 3, 9 - turn, 1));
  return [0, 8, 4].map((offset) => Math.round(170 - 70 * wave((offset + hue) % 12)));
}

export const colourOf = (shard) => `rgb(${channelsOf(shard)})`;

/** Calls visit(left, top, side), in pixels, for each visible square of the quadtree within a range of keys. */
function forEachSquare({ from, end }, viewport, visit) {
  const descend = (key, x, y, side) => {
    const tiles = (side / TILE_SIDE) ** 2;
    const [left, top, pixels] = [x - viewport.x, y - viewport.y, side].map((cells) => cells / viewport.resolution);
    if (key >= end || key + tiles <= from) return;
    if (left >= viewport.columns || top >= viewport.rows || left + pixels <= 0 || top + pixels <= 0) return;
    if (from <= key && (key + tiles <= end || pixels <= 1)) return visit(left, top, pixels);
    if (pixels <= 1) return;
    for (const n of [0, 1, 2, 3])
      descend(key + (n * tiles) / 4, x + ((n & 1) * side) / 2, y + ((n >> 1) * side) / 2, side / 2);
  };
  descend(0, 0, 0, MAP_SIDE);
}

/** Finds each pixel's owner and whether it has just moved, and for each owner the largest square for a label. */
function rasterize(ranges, moved, viewport, world) {
  const { columns, rows, resolution } = viewport;
  const owners = new Int32Array(columns * rows).fill(NOBODY);
  const isMoved = new Uint8Array(columns * rows);
  const labels = new Map();
  const limits = [
    Math.min(columns, (world.width - viewport.x) / resolution),
    Math.min(rows, (world.height - viewport.y) / resolution),
  ];
  const fill = (raster, value, left, top, side) => {
    const edges = [left, top, left + side, top + side];
    const [west, north, east, south] = edges.map((edge, n) => Math.round(Math.max(0, Math.min(edge, limits[n % 2]))));
    for (let row = north; row < south; row++) raster.fill(value, row * columns + west, row * columns + east);
    return { at: [(west + east) / 2, (north + south) / 2], size: Math.min(east - west, south - north) };
  };
  for (const range of ranges) {
    forEachSquare(range, viewport, (...square) => {
      const label = fill(owners, range.shard, ...square);
      if (label.size > (labels.get(range.shard)?.size ?? LEAST_LABELLED_PIXELS)) labels.set(range.shard, label);
    });
  }
  for (const range of moved) forEachSquare(range, viewport, (...square) => fill(isMoved, 1, ...square));
  return { owners, isMoved, labels };
}

/** Moving a range with no cells costs nothing, so only the frame's active patches are hatched. */
function draw(context, viewport, frame, { owners, isMoved, labels }, { unprotected, machines }) {
  const { columns, rows, resolution } = viewport;
  const isActive = new Uint8Array(frame.across * frame.down);
  for (const patch of frame.patches) isActive[patch] = 1;
  const isHatched = (column, row) =>
    (column + row) % HATCHING.every < HATCHING.width &&
    isActive[patchAt(frame, viewport.x + column * resolution, viewport.y + row * resolution)];
  const pixels = new Uint32Array(owners.length);
  let [last, colour] = [NOBODY, 0];
  for (let at = 0; at < owners.length; at++) {
    const owner = owners[at];
    if (owner === NOBODY) continue;
    if (owner !== last) [last, colour] = [owner, channelsOf(owner).reduceRight((bgr, channel) => (bgr << 8) | channel)];
    const opacity = isMoved[at] && isHatched(at % columns, Math.floor(at / columns)) ? OPACITY.hatching : OPACITY.land;
    const isBorder =
      (at % columns > 0 && owners[at - 1] !== owner) ||
      ((at + 1) % columns > 0 && owners[at + 1] !== owner) ||
      (owners[at - columns] ?? owner) !== owner ||
      (owners[at + columns] ?? owner) !== owner;
    pixels[at] = colour | ((isBorder ? OPACITY.border : opacity) << 24);
  }
  context.drawImage(canvasOf(new Uint8ClampedArray(pixels.buffer), columns, rows), 0, 0);
  Object.assign(context, { font: "600 13px Inter, sans-serif", textAlign: "center", textBaseline: "middle" });
  Object.assign(context, { strokeStyle: "#0d1117d0", lineWidth: 3.5, lineJoin: "round" });
  for (const [shard, { at, size }] of labels) {
    const named = [shard, machines.get(shard)?.join(", ")].filter((part) => part !== undefined).join(" · ");
    const plain = context.measureText(named).width < 1.5 * size ? named : shard;
    const label = unprotected.has(shard) ? `shard ${shard} is unprotected` : plain;
    context.fillStyle = unprotected.has(shard) ? WARNING_COLOUR : colourOf(shard);
    context.strokeText(label, ...at);
    context.fillText(label, ...at);
  }
}

async function fetchTable(epoch, options) {
  const rows = (await getJson(`v1/table?epoch=${epoch}`, options)).ranges;
  const starts = [...rows.map(({ from }) => tileKey(from)), Infinity];
  return { epoch, ranges: rows.map(({ worker }, index) => ({ shard: worker, from: starts[index], end: starts[index + 1] })) };
}

/** Returns the function to call with each frame. It never fails: a frame whose table cannot be had has no owners until it can. */
export function showOwners(map, model, run) {
  let frame, table;
  const hasOwners = (one) => one.epoch === table?.epoch;
  const isShown = (move) =>
    move.state !== "voided" && move.first_tick <= frame.tick && frame.tick < move.last_tick + MOVE_SHOWN_TICKS;
  const layer = canvasLayer((context, viewport) => {
    if (!frame || !hasOwners(frame)) return;
    const moved = run.moves.filter(isShown).flatMap((move) => move.ranges);
    const keyed = moved.map(({ from, end }) => ({ from: tileKey(from), end: tileKey(end) }));
    draw(context, viewport, frame, rasterize(table.ranges, keyed, viewport, worldOf(model)), run);
  });
  map.addLayer(layer);
  const toggle = () => layer.setVisible(byId("owners").checked && isPressed(byId("cluster")));
  byId("owners").onchange = toggle;
  byId("cluster").addEventListener("toggle", toggle);
  toggle();
  repeat(PATIENCE_MS, async () => {
    if (!frame || hasOwners(frame) || !layer.getVisible()) return;
    const late = await fetchTable(frame.epoch);
    if (late.epoch === frame.epoch) table = late;
    layer.changed();
  });
  return async (next) => {
    if (!hasOwners(next)) table = await fetchTable(next.epoch, { timeoutMs: PATIENCE_MS }).catch(() => null);
    frame = next;
  };
}
