// The grid as a map. A map coordinate is [x, -y], in cells.
import { Map, View } from "ol";
import { ScaleLine, Zoom } from "ol/control.js";
import { defaults as usualInteractions } from "ol/interaction.js";
import { Layer } from "ol/layer.js";
import { Projection } from "ol/proj.js";

import { recallNumbers, remember } from "./address.js";

export const MAP_SIDE = 2 ** 31;

export const cellAt = ([x, y]) => [x, -y];
export const coordinateOf = ([x, y]) => [x, -y];
export const extentOf = ({ x, y, width, height }) => [x, -y - height, x + width, -y];

/** The box in which cells can exist. */
export const worldOf = ({ place }) => ({
  x: 0,
  y: 0,
  width: place?.width ?? MAP_SIDE,
  height: place?.height ?? MAP_SIDE,
});

export function isInWorld(model, [x, y]) {
  const { width, height } = worldOf(model);
  return x >= 0 && y >= 0 && x < width && y < height;
}

const wrapped = (degrees) => degrees - 360 * Math.round(degrees / 360);

/** The nearest four points of a line of the mesh, each with its weight in the cubic through them. */
function cubicAt(share, side) {
  const [at, length] = [share * (side - 1), Math.min(side, 4)];
  const first = Math.max(0, Math.min(Math.floor(at) - 1, side - length));
  const points = Array.from({ length }, (_, n) => first + n);
  const weightOf = (n) => points.reduce((all, other) => (other === n ? all : (all * (at - other)) / (n - other)), 1);
  return points.map((n) => [n, weightOf(n)]);
}

/** A cell's longitude and latitude, interpolated in the model's square mesh of control points as the model does. */
export function lonLatOf({ lon_lat: mesh, width, height }, [x, y]) {
  const side = Math.sqrt(mesh.length);
  const near = cubicAt(y / height, side).flatMap(([row, down]) =>
    cubicAt(x / width, side).map(([column, across]) => [mesh[row * side + column], down * across]),
  );
  const mean = (of) => near.reduce((sum, [point, weight]) => sum + of(point) * weight, 0);
  const [[[base]]] = near;
  return [wrapped(base + mean(([lon]) => wrapped(lon - base))), mean(([, lat]) => lat)];
}

export function createMap(model) {
  const world = worldOf(model);
  const projection = new Projection({
    code: "cells",
    metersPerUnit: model.place?.cell_m ?? 1,
    getPointResolution: (cells) => cells,
  });
  const view = new View({
    projection,
    enableRotation: false,
    ...(model.place && { extent: extentOf(world), showFullExtent: true }),
    minResolution: 1 / 48,
    maxResolution: Math.max(world.width, world.height) / 300,
  });
  const map = new Map({
    target: "map",
    view,
    interactions: usualInteractions(),
    controls: model.place ? [new Zoom(), new ScaleLine()] : [new Zoom()],
  });
  view.fit(extentOf(world));
  return map;
}

/** The address has the middle of the view and its shorter side, in cells, so that it suits a screen of any size. */
export function rememberView(map) {
  const view = map.getView();
  const write = () => {
    const side = view.getResolution() * Math.min(...map.getSize());
    remember("view", String([...cellAt(view.getCenter()), side].map((cells) => Math.round(cells * 10) / 10)));
  };
  map.on("moveend", write);
  write();
}

/** Returns whether the address has a view. */
export function recallView(map) {
  const [x, y, side] = recallNumbers("view", 3) ?? [];
  if (!(side > 0)) return false;
  map.getView().setResolution(side / Math.min(...map.getSize()));
  map.getView().setCenter(coordinateOf([x, y]));
  return true;
}

/** The part of the grid on the screen: its corner in cells, its size in pixels, and the cells per pixel. */
export function viewportOf({ center, resolution }, [columns, rows]) {
  const [x, y] = cellAt(center);
  return { x: x - (columns * resolution) / 2, y: y - (rows * resolution) / 2, columns, rows, resolution };
}

/** A layer that is painted afresh by draw(context, viewport) whenever the map is. */
export function canvasLayer(draw) {
  const canvas = document.createElement("canvas");
  return new Layer({
    render({ viewState, size, pixelRatio }) {
      [canvas.width, canvas.height] = size.map((pixels) => pixels * pixelRatio);
      Object.assign(canvas.style, { position: "absolute", width: "100%", height: "100%" });
      const context = canvas.getContext("2d");
      // OpenLayers may draw the next layer on this same canvas, where it would inherit a filter or a scale.
      context.save();
      context.scale(pixelRatio, pixelRatio);
      draw(context, viewportOf(viewState, size));
      context.restore();
      return canvas;
    },
  });
}

/** Draws an image whose top left corner is at a cell, with `step` cells to each of its pixels. */
export function drawOnGrid(context, viewport, image, { x, y, step }) {
  const { resolution } = viewport;
  const size = [image.width, image.height].map((pixels) => (pixels * step) / resolution);
  context.drawImage(image, (x - viewport.x) / resolution, (y - viewport.y) / resolution, ...size);
}

export function canvasOf(pixels, width, height) {
  const canvas = Object.assign(document.createElement("canvas"), { width, height });
  canvas.getContext("2d").putImageData(new ImageData(pixels, width, height), 0, 0);
  return canvas;
}
