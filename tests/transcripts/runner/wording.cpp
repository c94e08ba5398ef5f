#include "wording.hpp"

#include <fmt/format.h>

#include <boost/core/demangle.hpp>
#include <set>

#include "protocol/log/log_copy.hpp"
#include "protocol/store/files.hpp"

namespace tickgrid::transcript {
namespace {

template <class T>
std::string kind_of() {
  const std::string type = boost::core::demangle(typeid(T).name());
  return type.substr(type.rfind(':') + 1);
}

template <class... Alternatives>
std::string kind_of(const std::variant<Alternatives...>& value) {
  return std::array{kind_of<Alternatives>()...}.at(value.index());
}

template <class... Alternatives>
void add_kinds(Words& kinds, std::type_identity<std::variant<Alternatives...>> /*variant*/) {
  (kinds.push_back(kind_of<Alternatives>()), ...);
}

std::string field(std::string_view name, const auto& value) {
  if constexpr (std::is_enum_v<std::remove_cvref_t<decltype(value)>>)
    return fmt::format("{}={}", name, raw(value));
  else
    return fmt::format("{}={}", name, value);
}

/// An enumerator's name, given all the names in order.
std::string one_of(auto value, std::initializer_list<const char*> names) {
  return raw(value) < names.size() ? names.begin()[raw(value)] : fmt::to_string(raw(value));
}

std::string name_of(WorkerId worker) { return fmt::format("worker{}", raw(worker)); }
/// A shard has the id of its first worker.
std::string name_of(ShardId shard) { return name_of(WorkerId{raw(shard)}); }
std::string name_of(const Member& member) { return name_of(member.id); }
std::string name_of(RunPhase phase) {
  return one_of(phase, {"starting", "running", "recovering", "halted", "finished"});
}

std::string list(std::string_view name, const auto& workers) {
  Words names;
  for (const auto& worker : workers) names.push_back(name_of(worker));
  return fmt::format("{}={}", name, fmt::join(names, "+"));
}

/// Builds a line from a value: its kind, the members that most messages have, and then whatever an overload of add()
/// says. So a new message needs nothing here, unless a story is about its other members.
class Writer {
 public:
  explicit Writer(const grid::BatchFormat* format = nullptr) : format_(format) {}

  Line write(const auto& value) && {
    put(value);
    return std::move(line_);
  }

 private:
  template <class... Alternatives>
  void put(const std::variant<Alternatives...>& value) {
    std::visit([this](const auto& held) { this->put(held); }, value);
  }

  template <class T>
  void put(const T& value) {
    say(kind_of<T>());
    if constexpr (requires { Tick{value.tick}; }) say(tick_word("tick", value.tick));
    if constexpr (requires { value.first_tick; }) say(tick_word("first_tick", value.first_tick));
    if constexpr (requires { raw(value.term); }) detail(field("term", value.term));
    if constexpr (requires { raw(value.generation); }) detail(field("generation", value.generation));
    if constexpr (requires { raw(value.epoch); }) detail(field("epoch", value.epoch));
    add(value);
  }

  void say(std::string word, bool holds = true) {
    if (holds) line_.words.push_back(std::move(word));
  }
  void detail(std::string word, bool holds = true) {
    if (holds) line_.details.push_back(std::move(word));
  }

  void add(const auto& /*value*/) {}

  // ---- Messages ----

  void add(const Frame& frame) {
    say("tiles", frame.ships_tiles);
    say("marker", frame.last);
    const bool has_tiles = frame.weight == 0 && frame.subframes.empty();
    detail(field("messages", has_tiles ? 0 : format_->measure(frame.batches.span()).messages));
  }
  void add(const Relay& relay) {
    say(field("for", relay.to));
    put(relay.message);
  }
  void add(const Report& report) {
    grid::TickSummary sum;
    for (const ReplicaReport& replica : report.replicas) sum += replica.result.summary;
    add(sum);
  }
  void add(const grid::TickSummary& summary) {
    detail(field("sent", summary.sent.count));
    detail(field("applied", summary.applied.count));
  }
  void add(const ScheduleUpdate& update) {
    const ScheduleDelta delta = decode_delta(update.delta);
    detail("image", delta.image.has_value());
    std::set<std::string> changes;
    for (const ScheduleEntry& entry : delta.entries) {
      for (const ScheduleChange& change : entry.changes) changes.insert(kind_of(change));
    }
    for (const std::string& change : changes) detail(change);
  }
  void add(const WorkerHeartbeat& heartbeat) {
    say("leaving", heartbeat.leaving);
    say("overflow", heartbeat.overflow.has_value());
    detail(field("phase", one_of(heartbeat.phase, {"idle", "loading", "stepping"})));
    detail(tick_word("whole_tick", heartbeat.whole_tick.value_or(kNoTick)));
  }
  void add(const Leave& leave) { say(leave.now ? "now" : "after_draining"); }
  void add(const Witness& witness) { say("urgent", witness.urgent); }
  void add(const ChunkName& name) {
    say(name.kind == ChunkName::Kind::archive ? "archive" : field("of", name_of(name.worker)));
  }
  void add(const ChunkPart& part) { add(part.name); }
  void add(const ChunkRequest& request) { add(request.name); }
  void add(const ChunkAck& ack) { say(one_of(ack.state, {"receiving", "synced", "failed"})); }
  void add(const LogUpdate& update) { detail(field("state", name_of(update.status.phase))); }
  void add(const Published& published) { add(published.record); }
  void add(const TickRecord& record) {
    say(tick_word("tick", record.tick));
    say("replay", record.replay);
    detail(field("generation", record.generation));
    detail(field("epoch", record.epoch));
    detail(tick_word("saved_tick", record.saved_tick));
    add(record.summary);
  }
  void add(const Command& command) { put(command.action); }
  void add(const Command::Drain& drain) { say(name_of(drain.worker)); }
  void add(const CommandReply& reply) {
    if (reply.tick == kNoTick) line_.words.pop_back();
    say(one_of(reply.outcome, {"done", "invalid", "not_found", "conflict", "unavailable", "outrun"}));
  }
  void add(const QueryPart& part) { say(one_of(part.outcome, {"rows", "late", "too_large", "no_room", "failed"})); }

  // ---- Changes in the log ----

  void add(const Restart& restart) { say(list("workers", restart.roster)); }
  void add(const Cutover& cutover) {
    std::set<std::string> moves;
    for (const partition::Move& move : cutover.moves) moves.insert(name_of(move.source) + ">" + name_of(move.target));
    for (const std::string& move : moves) say(field("move", move));
    say(list("joining", cutover.joining), !cutover.joining.empty());
    say(list("leaving", cutover.leaving), !cutover.leaving.empty());
  }
  void add(const Drop& drop) { say(name_of(drop.worker)); }
  void add(const Rebuild& rebuild) { say(name_of(rebuild.lost) + ">" + name_of(rebuild.heir.id)); }
  void add(const Seal& seal) {
    detail(tick_word("horizon", seal.horizon));
    detail(tick_word("recorded", seal.recorded));
  }
  void add(const Records& records) { say(tick_word("through", records.records.back().tick)); }
  void add(const Replay& replay) { say(tick_word("through", replay.through)); }
  void add(const Witnessed& witnessed) {
    detail(tick_word("saved_tick", witnessed.saved_tick));
    detail(field("inputs", witnessed.inputs));
  }
  void add(const FailedAttempts& failures) { say(field("count", failures.count)); }
  void add(Intent intent) { say(one_of(intent, {"run", "pause", "stop"})); }
  void add(const Alarm& alarm) { line_.remark = alarm.reason; }

  // ---- A gateway's answers ----

  void add(const gateway::Done& done) {
    if (done.tick == kNoTick) line_.words.pop_back();
  }
  void add(const gateway::Refusal& refusal) {
    say(one_of(refusal.kind, {"invalid", "not_found", "conflict", "too_large", "no_room", "unavailable"}));
    line_.remark = refusal.detail;
  }

  const grid::BatchFormat* format_;
  Line line_;
};

}  // namespace

const Words& kinds() {
  static const Words all = [] {
    Words kinds{"Poll", "Claim", "Touch", "Answer", "Write", "Read", "Remove", "Job", "LinkBroken", "Tick", "Status"};
    add_kinds(kinds, std::type_identity<MessageVariant>{});
    add_kinds(kinds, std::type_identity<ScheduleChange>{});
    add_kinds(kinds, std::type_identity<MetadataChange>{});
    add_kinds(kinds, std::type_identity<Command::Action>{});
    add_kinds(kinds, std::type_identity<gateway::Request>{});
    add_kinds(kinds, std::type_identity<gateway::Result>{});
    return kinds;
  }();
  return all;
}

Line word(const Message& message, std::string_view sender, const grid::BatchFormat& format) {
  const auto is_anothers = [&](const auto& held) {
    if constexpr (requires { name_of(held.sender); }) return name_of(held.sender) != sender;
    return false;
  };
  Line line = Writer(&format).write(static_cast<const MessageVariant&>(message));
  if (std::holds_alternative<Relay>(message) || std::visit(is_anothers, message)) line.words.emplace_back("relayed");
  return line;
}

std::vector<Line> word(const Transaction& transaction) {
  if (transaction.puts.empty()) return {{{"Poll"}}};
  Head head;
  std::string entry;
  for (const auto& [key, value] : transaction.puts) {
    if (key == "head") head = decode_head(value).value();
    if (key.starts_with("log/")) entry = value;
  }
  if (head.writes == 0) return {{{"Claim", field("term", head.term)}}};

  std::vector<Line> lines;
  if (entry.empty()) {
    lines.push_back({{"Touch"}});
  } else {
    // The entries of a story are far too small to be written in parts.
    const auto decoded = decode<Entry>(entry);
    for (const MetadataChange& change : decoded.metadata) lines.push_back(Writer().write(change));
    for (const ScheduleChange& change : decoded.schedule) lines.push_back(Writer().write(change));
  }
  for (Line& line : lines) line.details.push_back(field("term", head.term));
  return lines;
}

Line word(const TransactionResult& result) {
  return {{"Answer", one_of(result.outcome, {"applied", "refused", "unknown"})}};
}

Line word(const DiskRequest& request) {
  Line line{{one_of(request.kind, {"Write", "Read", "Remove"})}};
  const std::optional<ChunkKey> chunk = parse_chunk_file_name(request.file);
  if (!chunk) {
    line.words.push_back(request.file);
  } else if (chunk->name.kind == ChunkName::Kind::archive) {
    line.words.emplace_back("archive");
  } else {
    line.words.insert(line.words.end(), {"chunk", field("of", name_of(chunk->name.worker))});
  }
  return line;
}

Line word(const Job& job) {
  std::string name(job.name);
  std::ranges::replace(name, ' ', '_');
  return {{"Job", name}};
}

Line word(const LinkBroken& broken) {
  return {{"LinkBroken", field("to", broken.peer), field("lane", one_of(broken.lane, {"control", "tick", "bulk"}))}};
}

Line word(const gateway::Request& request) { return Writer().write(request); }
Line word(const gateway::Result& result) { return Writer().write(result); }

Line word(const gateway::Publication& publication) {
  Line line = Writer().write(Published{.record = publication.record});
  line.words.front() = "Tick";
  std::erase_if(line.details, [](const std::string& detail) { return detail.starts_with("term="); });
  if (publication.repeat) line.words.emplace_back("repeat");
  return line;
}

Line word(const gateway::Overview& overview) {
  Line line{{"Status", field("state", name_of(overview.status.phase))},
            {tick_word("tick", overview.tick), tick_word("saved_tick", overview.saved_tick),
             field("generation", overview.generation), field("epoch", overview.epoch)},
            overview.status.reason.text};
  if (overview.leader) line.details.push_back(fmt::format("leader=coordinator{}", raw(*overview.leader)));
  line.details.push_back(field("ending", Ending::kKindNames.at(raw(overview.status.ending.kind))));
  if (overview.status.at_rest) line.details.emplace_back("at_rest");
  if (overview.roster) line.details.push_back(list("workers", *overview.roster));
  std::string reason = overview.status.reason.text;
  std::ranges::replace(reason, ' ', '_');
  line.details.push_back(field("reason", reason));
  line.details.push_back(field("reason_kind", name_of(overview.status.reason.kind)));
  return line;
}

}  // namespace tickgrid::transcript
