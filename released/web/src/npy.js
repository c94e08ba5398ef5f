const KINDS = { u: "Uint", i: "Int", f: "Float" };

const unescaped = (name) => name.replace(/\\U(\w{8})/g, (_, hex) => String.fromCodePoint(parseInt(hex, 16)));

/** Reads a one-dimensional structured array. `columns[name](row)` is a value. */
export function parseNpy(buffer) {
  const view = new DataView(buffer);
  const start = 10 + view.getUint16(8, true);
  const header = new TextDecoder().decode(buffer.slice(10, start));
  const fields = [...header.matchAll(/\('([^']+)', '<([uif])(\d)'\)/g)];
  const rowBytes = fields.reduce((sum, field) => sum + Number(field[3]), 0);
  const columns = {};
  let next = start;
  for (const [, name, kind, bytes] of fields) {
    const get = view[`get${bytes === "8" && kind !== "f" ? "Big" : ""}${KINDS[kind]}${8 * bytes}`].bind(view);
    const first = next;
    columns[unescaped(name)] = (row) => Number(get(first + row * rowBytes, true));
    next += Number(bytes);
  }
  return { rows: (buffer.byteLength - start) / rowBytes, columns };
}
