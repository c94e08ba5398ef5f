#include "grid/window.hpp"

#include "grid/maxima.hpp"
#include "grid/place_rows.hpp"
#include "grid/samples.hpp"
#include "grid/tiles_in_box.hpp"

namespace tickgrid::grid {
namespace {

/// A patch of one cell is its own maximum.
bool takes_maxima(const Window& window) { return window.reduce == Reduce::max && window.step > 1; }

}  // namespace

WindowCapture::WindowCapture(const Tiles& tiles, const Schema& schema, const Window& window, Historian historian)
    : schema_(schema), window_(window), historian_(historian) {
  for_each_block_in(tiles, window.box, [&](const Tiles::Index::value_type& block) { parts_.push_back({&block}); });
}

void WindowCapture::count(std::size_t block) {
  const auto& [key, tiles] = *parts_[block].block;
  const auto never_packed = [&](u64 rows) { return RowCount{rows, rows * row_bytes(schema_)}; };
  if (takes_maxima(window_)) {
    parts_[block].count = never_packed(count_maxima(key, tiles, window_));
  } else if (window_.reduce == Reduce::place) {
    history_rows_ = history_rows(tiles, schema_, window_, historian_);
    parts_[block].count = never_packed(history_rows_.size() / row_bytes(schema_));
  } else {
    parts_[block].count = count_samples(key, tiles, schema_, window_);
  }
}

u64 WindowCapture::rows() const {
  u64 rows = 0;
  for (const Part& part : parts_) rows += part.count.rows;
  return rows;
}

Bytes WindowCapture::allocate(RowForm form) {
  form_ = form;
  const auto bytes_of = [&](const Part& part) {
    return form == RowForm::packed ? part.count.packed_bytes : part.count.rows * row_bytes(schema_);
  };
  u64 bytes = 0;
  for (const Part& part : parts_) bytes += bytes_of(part);
  Buffer answer(bytes);
  for (Part& part : parts_) part.destination = answer.extend(bytes_of(part));
  return answer.share();
}

void WindowCapture::copy(std::size_t block) const {
  const Part& part = parts_[block];
  if (part.count.rows == 0) return;
  const auto& [key, tiles] = *part.block;
  if (window_.reduce == Reduce::place) return void(std::ranges::copy(history_rows_, part.destination));
  if (takes_maxima(window_)) return copy_maxima(key, tiles, schema_, window_, part.destination);
  copy_samples(key, tiles, schema_, window_, part.count, form_, part.destination);
}

Bytes capture(const Tiles& tiles, const Schema& schema, const Window& window, Historian historian) {
  WindowCapture capture(tiles, schema, window, historian);
  for (std::size_t block = 0; block < capture.blocks(); ++block) capture.count(block);
  Bytes rows = capture.allocate(RowForm::plain);
  for (std::size_t block = 0; block < capture.blocks(); ++block) capture.copy(block);
  return rows;
}

}  // namespace tickgrid::grid
