#include "grid/windows/window.hpp"

#include "grid/tiles/tiles_in_box.hpp"
#include "grid/windows/extremes.hpp"
#include "grid/windows/place_rows.hpp"
#include "grid/windows/samples.hpp"

namespace tickgrid::grid {
namespace {

/// A patch of one cell is its own maximum.
bool reduces_patches(const Window& window) { return window.takes_extremes() && window.step > 1; }

}  // namespace

WindowCapture::WindowCapture(const Tiles::Index& tiles, const Schema& schema, const Window& window, Historian historian)
    : schema_(schema), window_(window), historian_(historian) {
  for_each_block_in(tiles, window.box, [&](const Tiles::Index::value_type& block) { parts_.push_back({&block}); });
  if (window.reduce == Reduce::place) history_rows_.resize(parts_.size());
}

void WindowCapture::count(std::size_t block) {
  const auto& [key, tiles] = *parts_[block].block;
  const auto never_packed = [&](u64 rows) { return RowCount{rows, rows * row_bytes(schema_)}; };
  if (reduces_patches(window_)) {
    parts_[block].count = never_packed(count_extremes(key, tiles, window_));
  } else if (window_.reduce == Reduce::place) {
    history_rows_[block] = history_rows(key, tiles, schema_, window_, historian_);
    parts_[block].count = never_packed(history_rows_[block].size() / row_bytes(schema_));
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
  if (window_.reduce == Reduce::place) return void(std::ranges::copy(history_rows_[block], part.destination));
  if (reduces_patches(window_)) return copy_extremes(key, tiles, schema_, window_, part.destination);
  copy_samples(key, tiles, schema_, window_, part.count, form_, part.destination);
}

Bytes capture(const Tiles& tiles, const Schema& schema, const Window& window, Historian historian) {
  WindowCapture capture(tiles.blocks(), schema, window, historian);
  for (std::size_t block = 0; block < capture.blocks(); ++block) capture.count(block);
  Bytes rows = capture.allocate(RowForm::plain);
  for (std::size_t block = 0; block < capture.blocks(); ++block) capture.copy(block);
  return rows;
}

}  // namespace tickgrid::grid
