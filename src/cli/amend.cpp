// tickgrid amend: a run goes on as if its past inputs had been others.
#include <fmt/format.h>

#include <boost/json.hpp>
#include <sstream>
#include <thread>

#include "base/utf8.hpp"
#include "cli/operate.hpp"
#include "cli/run_sources.hpp"
#include "cluster/folders/amended_folder.hpp"
#include "cluster/folders/store_folder.hpp"
#include "cluster/local_cluster.hpp"
#include "data/amendments/final_link.hpp"
#include "data/amendments/folder_amendment.hpp"
#include "data/folder_source.hpp"
#include "data/snapshots/snapshot_source.hpp"
#include "data/snapshots/snapshot_writer.hpp"
#include "http/formats/input_log_text.hpp"
#include "http/formats/views.hpp"
#include "os/process.hpp"

namespace tickgrid::cli {
namespace {

namespace json = boost::json;

/// An added input may have to be tried on a replay.
constexpr Duration kAnswerTimeout = 3600s;
constexpr Duration kStatusTimeout = 5s;
constexpr Duration kLookEvery = 50ms;
/// For the new run to get on by a tick.
constexpr Duration kPatience = 120s;

std::string body_for(const AmendArguments& arguments) {
  json::array drop;
  for (const std::string& line : arguments.drop)
    drop.push_back(line.find(':') != std::string::npos ? json::value(as_valid_utf8(line))
                                                       : json::value(std::stoull(line)));
  json::object body{{"drop", std::move(drop)}};
  if (!arguments.add.empty()) {
    const std::string lines = os::read_required_file(arguments.add);
    if (lines != as_valid_utf8(lines))
      throw UserError(fmt::format("{}: is not UTF-8 text; save it as UTF-8", arguments.add.string()));
    body["add"] = lines;
    body["file"] = as_valid_utf8(arguments.add.string());
  }
  return json::serialize(body);
}

/// A user who has miscounted then sees it.
void show_dropped(std::span<const std::string> drop, std::string_view log) {
  std::istringstream lines{std::string(log)};
  u64 number = 0;
  for (std::string line; std::getline(lines, line); ++number) {
    if (std::ranges::count(drop, std::to_string(number)) > 0)
      fmt::print(stderr, "taking back line {}: {}\n", number, shortened(line, 200));
  }
}

data::Amendment read_for(const protocol::Excerpt& run, const AmendArguments& arguments, const std::string& body) {
  data::Amendment amendment = data::Amendment::read({http::name_of(run.run), body}, run);
  show_dropped(arguments.drop, http::InputLogText().of(run.inputs).text());
  return amendment;
}

void say_how_to_go_on(const protocol::Superseded& old) {
  fmt::print("run {} is amended from tick {} on; the same `up` starts the run that supersedes it\n",
             http::name_of(old.run), old.first_changed_tick);
}

std::unique_ptr<data::RunSource> source_for_branch(const AmendArguments& arguments, scenario::Models models) {
  if (!arguments.from.empty()) {
    auto snapshot = std::make_unique<data::SnapshotSource>(arguments.from, models);
    data::require_every_input(*snapshot);
    return snapshot;
  }
  for (const Path& folder : arguments.stores) {
    if (std::ranges::none_of(cluster::with_holders(folder), os::FolderLock::is_held)) continue;
    throw UserError(fmt::format("{}: is in use, so its run may take more inputs; stop that first", folder.string()));
  }
  auto stores = data::FolderSource::of_stores(data::StoreRemains::read(arguments.stores), {}, models);
  data::require_whole_catalogue(*stores);
  return stores;
}

int write_amended_snapshot(const AmendArguments& arguments, const std::string& body, scenario::Models models) {
  data::require_room_for_snapshot(arguments.out);
  const std::unique_ptr<data::RunSource> run = source_for_branch(arguments, models);
  const data::Amendment amendment = read_for(run->excerpt(0), arguments, body);
  data::vet(*run, amendment, std::nullopt);
  data::AmendedRun amended(*run, amendment, std::filesystem::space(os::create_output_folder(arguments.out)).available);
  data::write_snapshot(amended, std::nullopt, arguments.out);
  const std::string old = http::name_of(amended.superseded().run);
  for (const Path& folder : arguments.stores) data::remove_final_link(folder, old);
  if (!arguments.from.empty()) data::remove_final_link_to(arguments.from, old);
  fmt::print("run {} is amended from tick {} on; a run that starts --from {} supersedes it\n", old,
             amended.superseded().first_changed_tick, arguments.out.string());
  for (const std::string& gap : amended.gaps().other) fmt::print(stderr, "not recovered: {}\n", gap);
  return amended.gaps().empty() ? 0 : 1;
}

int amend_at_rest(const AmendArguments& arguments, const std::string& body, scenario::Models models) {
  const Path& dir = arguments.where.dir;
  const std::unique_ptr<data::RunSource> run = data::FolderSource::of_run(dir, models);
  const os::FolderLock lock(dir);
  const protocol::Excerpt log = run->excerpt(0);
  const data::Amendment amendment = read_for(log, arguments, body);
  data::vet_in_folder(dir, *run, amendment);
  const protocol::Superseded old = data::amend_folder(dir, amendment, log, models);
  cluster::finish_amendment({std::filesystem::canonical(dir)});
  say_how_to_go_on(old);
  return 0;
}

/// The folder tells for certain what has come of a request whose `up` has ended.
int report_from_folder(const Path& dir, const http::AmendmentRequest& request) {
  for (const protocol::Superseded& old : cluster::superseded_in(dir)) {
    if (old.amendment != request.hash()) continue;
    say_how_to_go_on(old);
    return 0;
  }
  throw std::runtime_error("`up` has ended, and nothing is amended; give the same command again");
}

/// Nothing if its `up` has ended, as it does after the last tick.
std::optional<cluster::RunStatus> await_successor(const RunLocation& where, std::vector<net::HttpServer> gateways,
                                                  const std::string& old, Tick last_tick) {
  for (net::HttpServer& gateway : gateways) gateway.run.clear();
  cluster::GatewayClient client(gateways);
  cluster::RunStatus seen;
  for (Instant since = std::chrono::steady_clock::now(); is_live(where); std::this_thread::sleep_for(kLookEvery)) {
    const Instant now = std::chrono::steady_clock::now();
    if (auto status = client.brief_status(kStatusTimeout); status && std::ranges::count(status->superseded, old) > 0) {
      if (status->tick >= last_tick && status->generation > 0) return status;
      if (status->tick > seen.tick) since = now;
      seen = *std::move(status);
    }
    if (now - since > kPatience) {
      throw std::runtime_error(fmt::format("the amendment stands, but the new run has not caught up: {}",
                                           seen.reason.empty() ? "see its status" : seen.reason));
    }
  }
  return std::nullopt;
}

[[noreturn]] void refuse(const net::HttpAnswer& answer) {
  throw UserError(json::value_to<std::string>(json::parse(answer.body).at("detail")));
}

int amend_live(const AmendArguments& arguments, const std::string& body) {
  const RunLocation& where = arguments.where;
  const std::vector<net::HttpServer> gateways = gateways_of(where);
  cluster::GatewayClient gateway(gateways);
  gateway.keep_to_one_run();
  require_success(gateway, retry_while_unavailable(gateway, [&] { return gateway.get("/v1/model", kStatusTimeout); }));
  // A run that has halted may not vouch for its inputs, and is amended all the same if it can be.
  const net::HttpAnswer log = gateway.get("/v1/inputs", kStatusTimeout);
  const http::AmendmentRequest request{gateway.run(), body};
  const auto send = [&] {
    return is_live(where) ? gateway.post("/v1/amend", kAnswerTimeout, {body}) : net::HttpAnswer{410};
  };
  const net::HttpAnswer answer = retry_while_unavailable(gateway, send);
  if (answer.status == 200 && log.status == 200) show_dropped(arguments.drop, log.body);
  if (answer.status != 200 && !is_live(where)) return report_from_folder(where.dir, request);
  if (answer.status == 400 || answer.status == 409 || answer.status == 413) refuse(answer);
  if (answer.status == 0 || answer.is_unavailable())
    fmt::print(stderr, "tickgrid: the amendment may stand; look at GET /v1/inputs before you give it again\n");
  const json::value old = json::parse(body_of(gateway, answer));
  const Tick first = old.at("first_changed_tick").to_number<Tick>();
  const Tick last = old.at("last_tick").is_null() ? kNoTick : old.at("last_tick").to_number<Tick>();
  const std::optional<cluster::RunStatus> successor = await_successor(where, gateways, request.run, last);
  if (!successor) return report_from_folder(where.dir, request);
  fmt::print("run {} supersedes run {} from tick {} on, and has caught up with tick {}\n", successor->run, request.run,
             first, last);
  return 0;
}

}  // namespace

int run(const AmendArguments& arguments, scenario::Models models) {
  if (arguments.drop.empty() && arguments.add.empty()) throw UserError("say what to amend, with --drop or --add");
  os::raise_descriptor_limit();
  const std::string body = body_for(arguments);
  const bool is_for_branch = !arguments.stores.empty() || !arguments.from.empty();
  if (is_for_branch == arguments.out.empty()) throw UserError("--out: goes with --stores or --from, and they need it");
  if (is_for_branch) return write_amended_snapshot(arguments, body, models);
  return is_live(arguments.where) ? amend_live(arguments, body) : amend_at_rest(arguments, body, models);
}

}  // namespace tickgrid::cli
