#include "grid/place_rows.hpp"

namespace tickgrid::grid {
namespace {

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

/// An error is the query's alone. It must not end the worker.
std::vector<std::byte> encode_history(Historian historian, std::size_t place, std::span<const std::byte> memo) try {
  const PlaceHistory history = historian.model->history(place, memo, historian.tick);
  std::vector<Run> runs;
  for (const float value : history.values) {
    const auto bits = std::bit_cast<u32>(value);
    if (runs.empty() || runs.back().value_bits != bits) runs.push_back({0, bits});
    ++runs.back().ticks;
  }
  const auto kind = history.arrival_s ? Head::Kind::reached : Head::Kind::unreached;
  return encode(kind, history.arrival_s.value_or(0), history.field, runs);
} catch (const std::exception& error) {
  return encode(Head::Kind::failed, 0, error.what(), {});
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
  const Point cell = model.places()[place].cell;
  return {{cell.x, cell.y, 1, 1}, i64(place) + 1, Reduce::place};
}

std::vector<std::byte> history_rows(const Tiles::Block& block, const Schema& schema, const Window& window,
                                    Historian historian) {
  Point cell{u32(window.box.x), u32(window.box.y)};
  const TileKey key = key_of(cell);
  if (historian.model == nullptr || (block.present & bit_of(key)) == 0) return {};
  const std::span memo = memo_of(*block.tiles[key % kBlockTiles], schema);
  if (memo.empty()) return {};

  const std::size_t each = field_bytes(schema);
  std::vector<std::byte> fields = encode_history(historian, place_of(window), memo);
  fields.resize((fields.size() + each - 1) / each * each);
  std::vector<std::byte> rows;
  rows.reserve(fields.size() / each * row_bytes(schema));
  for (std::size_t at = 0; at < fields.size(); at += each, ++cell.x) {
    append<Point>(rows, {&cell, 1});
    append<std::byte>(rows, {&fields[at], each});
  }
  return rows;
}

PlaceHistory join_history(std::span<const Bytes> parts, const Schema& schema, const Window& window,
                          Historian historian) {
  const Bytes rows = join_rows(parts, schema, {{window.box.x, window.box.y, kMaxWindowCells, 1}});
  if (rows.empty()) return historian.model->history(place_of(window), {}, historian.tick);
  std::vector<std::byte> fields;
  for (std::size_t at = 0; at < rows.size(); at += row_bytes(schema))
    append(fields, rows.span().subspan(at + sizeof(Point), field_bytes(schema)));
  return decode_history(fields);
}

}  // namespace tickgrid::grid
