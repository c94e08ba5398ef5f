// Reads the GeoTIFFs that `tickgrid forecast` writes: one band of floats, in deflated tiles, of which blank ones are left out.
const TAG = { width: 256, side: 322, offsets: 324, lengths: 325 };
const BYTES_OF_TYPE = { 3: 2, 4: 4, 16: 8 };
const BIG_TIFF = 43;

function tagsOf(view) {
  const read = (at, bytes) => Number(view[`get${bytes === 8 ? "Big" : ""}Uint${8 * bytes}`](at, true));
  const word = read(2, 2) === BIG_TIFF ? 8 : 4;
  const [directory, counter] = [read(word, word), word === 8 ? 8 : 2];
  const tags = {};
  for (let n = 0; n < read(directory, counter); n++) {
    const entry = directory + counter + n * (4 + 2 * word);
    const [bytes, length] = [BYTES_OF_TYPE[read(entry + 2, 2)], read(entry + 4, word)];
    const first = bytes * length > word ? read(entry + 4 + word, word) : entry + 4 + word;
    if (bytes) tags[read(entry, 2)] = Array.from({ length }, (_, at) => read(first + at * bytes, bytes));
  }
  return tags;
}

const inflate = (blob) => new Response(blob.stream().pipeThrough(new DecompressionStream("deflate"))).arrayBuffer();

/** `tiles` maps the number of each that is not blank to its values, row by row. */
export async function parseRaster(blob) {
  const tags = tagsOf(new DataView(await blob.arrayBuffer()));
  const [[width], [side], offsets, lengths] = Object.values(TAG).map((tag) => tags[tag]);
  const [across, tiles] = [Math.ceil(width / side), new Map()];
  const read = async (number) =>
    tiles.set(number, new Float32Array(await inflate(blob.slice(offsets[number], offsets[number] + lengths[number]))));
  await Promise.all([...lengths.keys()].filter((number) => lengths[number] > 0).map(read));
  return {
    side,
    tiles,
    cornerOf: (number) => [(number % across) * side, Math.floor(number / across) * side],
    at: ([x, y]) => tiles.get(Math.floor(y / side) * across + Math.floor(x / side))?.[(y % side) * side + (x % side)] ?? 0,
  };
}
