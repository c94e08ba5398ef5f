#include "grid/windows/place_rows.hpp"

#include "grid/tiles/tiles_in_box.hpp"

namespace tickgrid::grid {
namespace {

/// What a piece of an answer tells. It is the y of its rows, and their x counts them.
enum class Piece : u32 { history, arrival };

/// The text follows it, and then the runs.
struct Head {
  enum class Kind : u32 { unreached, reached, failed } kind = Kind::unreached;
  float arrival_s = 0;
  u32 text_bytes = 0;  ///< of the field's name, or of the model's error
  u32 runs = 0;
};

/// Consecutive ticks with one value.
struct Run {
  u32 ticks = 0;
  u32 value_bits = 0;
};

std::size_t place_of(const Window& window) { return window.step - 1; }

std::size_t field_bytes(const Schema& schema) { return row_bytes(schema) - sizeof(Point); }

template <class T>
void append(std::vector<std::byte>& bytes, std::span<const T> values) {
  const std::span added = std::as_bytes(values);
  std::ranges::copy(added, std::back_inserter(bytes));
}

std::vector<std::byte> encode(Head::Kind kind, float arrival_s, std::string_view text, std::span<const Run> runs) {
  const Head head{kind, arrival_s, u32(text.size()), u32(runs.size())};
  std::vector<std::byte> bytes;
  append<Head>(bytes, {&head, 1});
  append<char>(bytes, text);
  append(bytes, runs);
  return bytes;
}

std::vector<std::byte> encode_history(const PlaceHistory& history) {
  std::vector<Run> runs;
  for (const float value : history.values) {
    const auto bits = std::bit_cast<u32>(value);
    if (runs.empty() || runs.back().value_bits != bits) runs.push_back({0, bits});
    ++runs.back().ticks;
  }
  const auto kind = history.arrival_s ? Head::Kind::reached : Head::Kind::unreached;
  return encode(kind, history.arrival_s.value_or(0), history.field, runs);
}

/// An error is the query's alone. It must not end the worker.
std::vector<std::byte> encode_answer(auto&& ask_model) try {
  const std::optional<PlaceHistory> history = ask_model();
  return history ? encode_history(*history) : std::vector<std::byte>();
} catch (const std::exception& error) {
  return encode(Head::Kind::failed, 0, error.what(), {});
}

void append_rows(Piece piece, std::vector<std::byte> fields, const Schema& schema, std::vector<std::byte>& rows) {
  const std::size_t each = field_bytes(schema);
  fields.resize((fields.size() + each - 1) / each * each);
  rows.reserve(rows.size() + fields.size() / each * row_bytes(schema));
  Point number{0, u32(piece)};
  for (std::size_t at = 0; at < fields.size(); at += each, ++number.x) {
    append<Point>(rows, {&number, 1});
    append<std::byte>(rows, {&fields[at], each});
  }
}

std::optional<float> earlier(std::optional<float> a, std::optional<float> b) {
  return a && b ? std::min(a, b) : a ? a : b;
}

PlaceHistory decode_history(std::span<const std::byte> bytes) {
  const auto take = [&](std::size_t size) {
    ensure(size <= bytes.size(), "a history's rows are cut short");
    return std::exchange(bytes, bytes.subspan(size)).data();
  };
  const auto head = read_value<Head>(take(sizeof(Head)));
  PlaceHistory history{.field = {reinterpret_cast<const char*>(take(head.text_bytes)), head.text_bytes}};
  if (head.kind == Head::Kind::failed) throw std::logic_error(history.field);
  if (head.kind == Head::Kind::reached) history.arrival_s = head.arrival_s;
  for (u32 n = 0; n < head.runs; ++n) {
    const auto run = read_value<Run>(take(sizeof(Run)));
    history.values.insert(history.values.end(), run.ticks, std::bit_cast<float>(run.value_bits));
  }
  return history;
}

}  // namespace

Window window_of_place(const Watching& model, std::size_t place) {
  const NamedPlace& named = model.places()[place];
  const Bounds cell{named.cell.x, named.cell.y, named.cell.x, named.cell.y};
  const auto [west, north, east, south] = named.area.value_or(cell).hull(cell);
  return {{west, north, east - west + 1, south - north + 1}, i64(place) + 1, Reduce::place};
}

std::vector<std::byte> history_rows(TileKey key, const Tiles::Block& block, const Schema& schema, const Window& window,
                                    Historian historian) {
  if (historian.model == nullptr) return {};
  const Watching& model = *historian.model;
  const std::size_t place = place_of(window);
  const NamedPlace& named = model.places()[place];
  const auto history = [&]() -> std::optional<PlaceHistory> {
    const TileKey home = key_of(named.cell);
    if (block_of(home) != key || (block.present & bit_of(home)) == 0) return std::nullopt;
    const std::span memo = memo_of(*block.tiles[home % kBlockTiles]);
    return memo.empty() ? std::nullopt : std::optional(model.history(place, memo, historian.tick));
  };
  const auto arrival = [&] {
    PlaceHistory first;
    for_each_tile_in(key, block, window.box, [&](const TileRecord& tile) {
      if (tile.active_cells == 0) return;
      const std::span cells(tile.cells(), schema.cells_bytes - tile.blank_bytes);
      first.arrival_s = earlier(first.arrival_s, model.arrival_in(place, origin_of(tile.key), cells));
    });
    return first.arrival_s ? std::optional(first) : std::nullopt;
  };
  std::vector<std::byte> rows;
  if (named.area) append_rows(Piece::arrival, encode_answer(arrival), schema, rows);
  append_rows(Piece::history, encode_answer(history), schema, rows);
  return rows;
}

PlaceHistory join_history(std::span<const Bytes> parts, const Schema& schema, const Window& window,
                          Historian historian) {
  std::vector<std::pair<Piece, std::vector<std::byte>>> pieces;
  for (const Bytes& part : parts) {
    for (std::size_t at = 0; at < part.size(); at += row_bytes(schema)) {
      const auto number = read_value<Point>(part.data() + at);
      if (number.x == 0) pieces.push_back({Piece(number.y), {}});
      ensure(!pieces.empty() && at + row_bytes(schema) <= part.size(), "a history's rows are cut short");
      append(pieces.back().second, part.span().subspan(at + sizeof(Point), field_bytes(schema)));
    }
  }
  const auto kept = std::ranges::find(pieces, Piece::history, [](const auto& piece) { return piece.first; });
  PlaceHistory history = kept != pieces.end() ? decode_history(kept->second)
                                              : historian.model->history(place_of(window), {}, historian.tick);
  for (const auto& [piece, bytes] : pieces) {
    if (piece == Piece::arrival) history.arrival_s = earlier(history.arrival_s, decode_history(bytes).arrival_s);
  }
  return history;
}

}  // namespace tickgrid::grid
