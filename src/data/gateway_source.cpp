#include "data/gateway_source.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>

#include "base/hash.hpp"
#include "cluster/client/gateway_requests.hpp"
#include "os/scratch_folder.hpp"
#include "protocol/codec.hpp"
#include "protocol/store/files.hpp"

namespace tickgrid::data {
namespace {

constexpr Duration kTimeout = 120s;
constexpr Duration kProbeTimeoutBesideChunks = 10s;

net::HttpAnswer ask(cluster::GatewayClient& client, const std::string& target) {
  return retry_while_unavailable(client, [&] { return client.get(target, kTimeout); });
}

std::string get(cluster::GatewayClient& client, const std::string& target) {
  net::HttpAnswer answer = ask(client, target);
  if (answer.status == 0 && !client.has_answered()) {
    throw std::runtime_error(fmt::format(
        "no answer from {}: {}; if the run has ended, `tickgrid snapshot --stores` reads its machines' data folders",
        client.url(), answer.body));
  }
  require_success(client, answer);
  return std::move(answer.body);
}

}  // namespace

GatewaySource::GatewaySource(std::vector<net::HttpServer> gateways, Scenario scenario,
                             std::function<bool()> is_interrupted)
    : gateways_(std::move(gateways)),
      scenario_(std::move(scenario)),
      is_interrupted_(std::move(is_interrupted)),
      client_(gateways_) {
  client_.keep_to_one_run();
  client_.give_up_when(is_interrupted_);
}

protocol::Excerpt GatewaySource::excerpt(Tick tick) {
  auto found = protocol::decode<protocol::Excerpt>(get(client_, fmt::format("/v1/snapshot?tick={}", tick)));
  const bool is_lost = found.checkpoint && lost_checkpoints_.contains(found.checkpoint->order);
  // A replay can start from any earlier tick.
  if (is_lost && tick != protocol::kAnyTick) {
    if (found.checkpoint->tick > 0) return excerpt(found.checkpoint->tick - 1);
    found.checkpoint.reset();
  }
  std::ranges::rotate(gateways_, std::ranges::find(gateways_, client_.url(), &net::HttpServer::url));
  for (net::HttpServer& gateway : gateways_) gateway.run = client_.run();
  idle_clients_.clear();
  const boost::json::value served = boost::json::parse(get(client_, "/v1/snapshot/scenario"));
  if (served.at("fingerprint").as_string() != fmt::format("{:016x}", scenario_.fingerprint))
    throw UserError(fmt::format("{} serves the run of another scenario; name its scenario-copy", client_.url()));
  return found;
}

/// A gateway gives an excerpt only once it is up to date, so the status must be that gateway's.
Tick GatewaySource::present() {
  for (;;) {
    const Tick highest = excerpt(0).highest_tick;
    const std::string url = client_.url();
    const std::optional<cluster::RunStatus> status =
        cluster::RunStatus::parse(get(client_, "/v1/status?workers=false"));
    if (client_.url() == url) return std::max(highest, status.value().present_tick);
  }
}

std::list<cluster::GatewayClient> GatewaySource::borrow_client() {
  std::list<cluster::GatewayClient> one;
  const std::scoped_lock lock(mutex_);
  if (idle_clients_.empty())
    idle_clients_.emplace_back(gateways_, kProbeTimeoutBesideChunks).give_up_when(is_interrupted_);
  one.splice(one.end(), idle_clients_, idle_clients_.begin());
  return one;
}

Bytes GatewaySource::chunk(const protocol::ChunkRef& ref) {
  if (is_interrupted_()) throw std::runtime_error("interrupted");
  const std::string name = chunk_file_name(key_of(ref));
  std::list<cluster::GatewayClient> client = borrow_client();
  net::HttpAnswer answer = ask(client.front(), "/v1/snapshot/chunk?name=" + name);
  if (answer.status == 404) {
    const std::scoped_lock lock(mutex_);
    lost_checkpoints_.insert(ref.name.entry);
    throw CheckpointGone(fmt::format("the run no longer has {}", name));
  }
  require_success(client.front(), answer);
  if (hash_text(answer.body) != ref.hash) throw std::runtime_error(fmt::format("{} has arrived damaged", name));
  const auto body = std::make_shared<const std::string>(std::move(answer.body));
  const std::scoped_lock lock(mutex_);
  idle_clients_.splice(idle_clients_.end(), client);
  return {body, std::as_bytes(std::span(*body))};
}

std::string GatewaySource::records(Tick first, Tick last) {
  std::string lines;
  while (first <= last) {
    const std::string some = get(client_, fmt::format("/v1/snapshot/records?from={}", first));
    if (some.empty()) break;
    lines += select_records(some, first, last);
    first = boost::json::parse(some.substr(0, some.find('\n'))).at("tick").as_int64() + std::ranges::count(some, '\n');
  }
  return lines;
}

Scenario download_scenario(const std::vector<net::HttpServer>& gateways, scenario::Models models) {
  cluster::GatewayClient client(gateways);
  client.keep_to_one_run();
  const os::ScratchFolder scratch;
  const boost::json::value list = boost::json::parse(get(client, "/v1/snapshot/scenario"));
  for (std::size_t number = 0; const boost::json::value& file : list.at("files").as_array()) {
    std::string contents;
    while (contents.size() < file.at("bytes").to_number<u64>()) {
      const std::string part =
          get(client, fmt::format("/v1/snapshot/scenario?file={}&offset={}", number, contents.size()));
      ensure(!part.empty(), "a gateway's scenario has changed while it was read");
      contents += part;
    }
    os::replace_file(scratch.path() / Path(file.at("name").as_string().c_str()).filename(), contents,
                     os::Durability::transient);
    ++number;
  }
  return scenario::load_scenario(scratch.path(), models);
}

}  // namespace tickgrid::data
