#include "data/raster_writer.hpp"

#include <fmt/format.h>
#include <sys/socket.h>

#include <array>
#include <system_error>

namespace tickgrid::data {
namespace {

constexpr std::string_view kProgram =
#include "data/write_rasters.py.inc"
    ;

}  // namespace

RasterWriter::RasterWriter(std::string_view model, Tick tick, i64 step, const Path& folder) {
  os::create_output_folder(folder);
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    throw std::system_error(errno, std::system_category(), "socketpair");
  }
  channel_ = os::UniqueFd(ends[0]);
  python_.emplace(kProgram, std::vector{std::to_string(tick), std::to_string(step)}, folder,
                  os::UniqueFd(ends[1]).get());
  send({model});
}

void RasterWriter::add(std::string_view rows) {
  if (!rows.empty()) send({rows});
}

void RasterWriter::add_square(u32 field, Point corner, std::string_view values) {
  const auto place = std::bit_cast<std::array<char, 3 * sizeof(u32)>>(std::array{field, corner.x, corner.y});
  send({"square", {place.data(), place.size()}, values});
}

void RasterWriter::add_edge(std::string_view rows) {
  if (!rows.empty()) send({"edge", rows});
}

void RasterWriter::finish() {
  send({""});
  fmt::print(stderr, "{}", python_->finish(""));
}

void RasterWriter::send(std::initializer_list<std::string_view> records) {
  const std::lock_guard lock(sending_);
  if (failure_) std::rethrow_exception(failure_);
  try {
    for (const std::string_view record : records) send_record(record);
  } catch (const std::exception&) {
    failure_ = std::current_exception();
    throw;
  }
}

void RasterWriter::send_record(std::string_view record) {
  const auto length = std::bit_cast<std::array<char, sizeof(u32)>>(u32(record.size()));
  for (std::string_view rest : {std::string_view(length.data(), length.size()), record}) {
    while (!rest.empty()) {
      const ssize_t sent = ::send(channel_.get(), rest.data(), rest.size(), MSG_NOSIGNAL);
      // Python has exited early, and finish() throws an error that says why.
      if (sent < 0) {
        fmt::print(stderr, "{}", python_->finish(""));
        return;
      }
      rest.remove_prefix(sent);
    }
  }
}

}  // namespace tickgrid::data
