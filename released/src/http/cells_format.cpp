#include "http/cells_format.hpp"

#include <boost/locale/encoding_utf.hpp>

#include <fmt/compile.h>

#include "grid/field_type.hpp"
#include "grid/packed_rows.hpp"
#include "http/json.hpp"

namespace tickgrid::http {
namespace {

void append_value(fmt::memory_buffer& text, const FieldLayout& field, const std::byte* bytes) {
  grid::visit_type(field, [&]<class T>(T) {
    const T value = read_value<T>(bytes);
    if (std::isfinite(value)) {
      fmt::format_to(fmt::appender(text), FMT_COMPILE(",{}"), +value);
    } else {
      text.append(std::string_view(",null"));
    }
  });
}

/// NumPy reads the header as Python in Latin-1.
std::string escaped_for_python(const std::string& name) {
  std::string escaped;
  for (const char32_t letter : boost::locale::conv::utf_to_utf<char32_t>(name)) {
    const bool is_plain = letter >= ' ' && letter <= '~' && letter != '\'' && letter != '\\';
    escaped += is_plain ? std::string(1, char(letter)) : fmt::format("\\U{:08x}", u32(letter));
  }
  return escaped;
}

/// Its size does not depend on the number of rows.
std::string npy_header(const Schema& schema, std::size_t rows) {
  std::string header = "{'descr': [('x', '<u4'), ('y', '<u4')";
  for (const FieldLayout& field : schema.fields) {
    header +=
        fmt::format(", ('{}', '<{}{}')", escaped_for_python(field.name), type_name(field).front(), field.value_bytes);
  }
  header += fmt::format("], 'fortran_order': False, 'shape': {:<26}", fmt::format("({},), }}", rows));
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

Response cells_as_json(const Schema& schema, const grid::Window& window, const gateway::Cells& cells) {
  json::array columns{"x", "y"};
  for (const FieldLayout& field : schema.fields) columns.emplace_back(field.name);
  const auto text = std::make_shared<fmt::memory_buffer>();
  fmt::format_to(fmt::appender(*text), R"({{"tick":{},"epoch":{},"columns":{},"rows":[)", cells.tick, raw(cells.epoch),
                 json_text(columns));
  const Bytes rows = grid::join_rows(cells.parts, schema, window);
  for (const std::byte* value = rows.data(); value != rows.data() + rows.size();) {
    if (value != rows.data()) text->push_back(',');
    const auto point = read_value<Point>(std::exchange(value, value + sizeof(Point)));
    fmt::format_to(fmt::appender(*text), FMT_COMPILE("[{},{}"), point.x, point.y);
    for (const FieldLayout& field : schema.fields) {
      append_value(*text, field, std::exchange(value, value + field.value_bytes));
    }
    text->push_back(']');
  }
  text->append(std::string_view("]}"));
  return {.content_type = "application/json", .body = {text, std::as_bytes(std::span(text->data(), text->size()))}};
}

Response cells_as_npy(const Schema& schema, const grid::Window& window, const gateway::Cells& cells) {
  const std::size_t header_bytes = npy_header(schema, 0).size();
  Buffer file;
  file.extend(header_bytes);
  grid::append_joined_rows(cells.parts, schema, window, file);
  std::ranges::copy(npy_header(schema, (file.size() - header_bytes) / grid::row_bytes(schema)),
                    reinterpret_cast<char*>(file.data()));
  return {.content_type = "application/x-npy", .body = file.share()};
}

}  // namespace tickgrid::http
