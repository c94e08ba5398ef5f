#include "io/http/cells_format.hpp"

#include <fmt/compile.h>

#include <boost/sort/spreadsort/integer_sort.hpp>

#include "grid/field_type.hpp"
#include "io/http/json.hpp"

namespace tickgrid::http {
namespace {

struct Row {
  u64 place = 0;
  const std::byte* bytes = nullptr;

  // For spreadsort.
  u64 operator>>(unsigned shift) const { return place >> shift; }
  bool operator<(const Row& other) const { return place < other.place; }
};

/// Places are dense, so that a radix sort needs few passes.
std::vector<Row> sorted_rows(const Schema& schema, const Window& window, const gateway::Cells& cells) {
  const std::size_t size = row_bytes(schema);
  const auto step = u32(window.step);
  const u64 columns = (window.box.width - 1) / window.step + 1;
  std::vector<Row> rows;
  for (const Bytes& part : cells.parts) {
    for (const std::byte* row = part.data(); row != part.data() + part.size(); row += size) {
      const auto point = read_value<Point>(row);
      rows.push_back({u32(point.y - window.box.y) / step * columns + u32(point.x - window.box.x) / step, row});
    }
  }
  boost::sort::spreadsort::integer_sort(rows.begin(), rows.end());
  return rows;
}

void append_value(fmt::memory_buffer& text, const FieldLayout& field, const std::byte* bytes) {
  visit_type(field, [&]<class T>(T) {
    const T value = read_value<T>(bytes);
    if (std::isfinite(value)) {
      fmt::format_to(fmt::appender(text), FMT_COMPILE(",{}"), +value);
    } else {
      text.append(std::string_view(",null"));
    }
  });
}

std::string npy_header(const Schema& schema, std::size_t rows) {
  std::string header = "{'descr': [('x', '<u4'), ('y', '<u4')";
  for (const FieldLayout& field : schema.fields) {
    header += fmt::format(", ('{}', '<{}{}')", field.name, type_name(field).front(), field.value_bytes);
  }
  header += fmt::format("], 'fortran_order': False, 'shape': ({},), }}", rows);
  constexpr std::string_view kMagic("\x93NUMPY\x01\x00", 8);
  constexpr std::size_t kAlignment = 64;
  header.append(kAlignment - (kMagic.size() + 2 + header.size() + 1) % kAlignment, ' ') += '\n';
  return std::string(kMagic) + char(header.size() % 256) + char(header.size() / 256) + header;
}

}  // namespace

std::string type_name(const FieldLayout& field) {
  const char* kind = field.number == Number::floating         ? "float"
                     : field.number == Number::signed_integer ? "int"
                                                              : "uint";
  return fmt::format("{}{}", kind, 8 * field.value_bytes);
}

Response cells_as_json(const Schema& schema, const Window& window, const gateway::Cells& cells) {
  json::array columns{"x", "y"};
  for (const FieldLayout& field : schema.fields) columns.emplace_back(field.name);
  const auto text = std::make_shared<fmt::memory_buffer>();
  fmt::format_to(fmt::appender(*text), R"({{"tick":{},"epoch":{},"columns":{},"rows":[)", cells.tick, raw(cells.epoch),
                 json_text(columns));
  bool is_first = true;
  for (const Row& row : sorted_rows(schema, window, cells)) {
    if (!std::exchange(is_first, false)) text->push_back(',');
    const auto point = read_value<Point>(row.bytes);
    fmt::format_to(fmt::appender(*text), FMT_COMPILE("[{},{}"), point.x, point.y);
    const std::byte* value = row.bytes + sizeof point;
    for (const FieldLayout& field : schema.fields)
      append_value(*text, field, std::exchange(value, value + field.value_bytes));
    text->push_back(']');
  }
  text->append(std::string_view("]}"));
  return {.content_type = "application/json", .body = {text, std::as_bytes(std::span(text->data(), text->size()))}};
}

Response cells_as_npy(const Schema& schema, const Window& window, const gateway::Cells& cells) {
  const std::size_t size = row_bytes(schema);
  const std::vector<Row> rows = sorted_rows(schema, window, cells);
  const std::string header = npy_header(schema, rows.size());
  Buffer file(header.size() + rows.size() * size);
  file.append(std::as_bytes(std::span(header)));
  for (const Row& row : rows) file.append({row.bytes, size});
  return {.content_type = "application/x-npy", .body = file.share()};
}

}  // namespace tickgrid::http
