#include "cli/record_printer.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <boost/json.hpp>

#include "supervisor/supervisor.hpp"

namespace tickgrid::cli {

RecordPrinter::RecordPrinter(const std::vector<net::HttpServer>& gateways, const cluster::RunStatus& before)
    : last_(before.generation, std::numeric_limits<Tick>::max()),
      saved_tick_(before.saved_tick),
      printed_(before.saved_tick) {
  for (const net::HttpServer& gateway : gateways)
    threads_.emplace_back([this, gateway](const std::stop_token& stop) { follow(gateway, stop); });
}

void RecordPrinter::follow(const net::HttpServer& gateway, const std::stop_token& stop) {
  net::HttpClient client(gateway);
  do {
    client.follow(
        fmt::format("/v1/ticks?from={}&replays=true", saved_tick_ + 1), [&](auto record) { print(record, stop); },
        stop);
  } while (supervisor::sleep_for(20ms, stop));
}

void RecordPrinter::print(std::string_view record, const std::stop_token& stop) {
  boost::json::error_code error;
  const boost::json::value parsed = boost::json::parse(record, error);
  if (!parsed.is_object() || !parsed.get_object().contains("digest")) return;
  const std::pair place(parsed.at("generation").to_number<u64>(), parsed.at("tick").to_number<Tick>());
  const std::lock_guard guard(mutex_);
  if (place <= last_) return;
  last_ = place;
  if (const auto* saved = parsed.at("saved_tick").if_int64()) saved_tick_ = std::min(*saved, place.second);
  output_.print(STDOUT_FILENO, fmt::format("{}\n", record));
  if (output_.flush(stop)) {
    printed_ = place.second;
  } else {
    reader_is_gone_ = true;
  }
}

}  // namespace tickgrid::cli
