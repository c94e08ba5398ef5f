#include "steady_cluster.hpp"

namespace tickgrid::transcript {
namespace {

using sim::Post;
using sim::Process;

constexpr Duration kRound = sim::Random::kSteadyDelay;
constexpr sim::Network::Conditions kNetwork{.latency = kRound, .node_bytes_per_s = 1e18, .local_latency = kRound};
const std::string kGateway = "gateway0";

}  // namespace

SteadyCluster::SteadyCluster(sim::Plan plan)
    : plan_(std::move(plan)),
      world_(0, kNetwork, sim::Timeline::Detail::none),
      cluster_(steadied(world_), plan_),
      checker_(world_, cluster_, plan_),
      format_(plan_.scenario.kernel->schema()) {
  world_.on_effects = [this](Process& process, Effects& effects) { see_effects(process, effects); };
  world_.admits = [this](Process& process, Event& event) { return delivering_ || see_event(process, event); };
  world_.on_log_event = [this](Process& process, const LogEvent& logged) { checker_.see_log_event(process, logged); };
  world_.etcd.on_commit = [this, check = world_.etcd.on_commit](const auto& writer, const Transaction& transaction) {
    for (Line& line : word(transaction)) record({"etcd", "commits"}, std::move(line));
    check(writer, transaction);
  };
  for (Post& post : cluster_.posts()) watch(post);
  find(kGateway).process.after_advance = [this] { collect_answers(); };
  // Commands come between rounds, so rounds end half-way between the times at which things happen.
  world_.timeline.run_until(kRound / 2, [] { return false; });
}

sim::World& SteadyCluster::steadied(sim::World& world) {
  world.random.make_steady();
  return world;
}

/// Unlike the simulator's supervisor, this starts nothing again by itself.
void SteadyCluster::watch(Post& post) {
  post.process.on_end = [this, &post](bool finished) {
    post.gateway = nullptr;
    ++lives_ended_[&post.process];
    if (finished) record({post.process.name()}, {{"exits"}});
  };
}

void SteadyCluster::run_one_round() {
  const std::size_t before = lines_.size();
  world_.timeline.run_until(now() + kRound, [] { return false; });
  std::ranges::stable_sort(std::span(lines_).subspan(before), {}, [](const Line& line) { return line.words.front(); });
}

// ---- Rules ----

void SteadyCluster::record(const Words& who, Line line, std::string_view fate) {
  line.words.insert(line.words.begin(), who.begin(), who.end());
  if (!fate.empty()) line.words.emplace_back(fate);
  line.at = now();
  lines_.push_back(std::move(line));
}

bool SteadyCluster::pass(const Words& who, std::vector<Line> lines, std::function<void()> deliver) {
  for (Line& line : lines) line.words.insert(line.words.begin(), who.begin(), who.end());
  const auto rule = std::ranges::find_if(rules_, [&](const Rule& each) {
    return std::ranges::any_of(lines, [&](const Line& line) { return each.pattern.matches(line, t); });
  });
  if (rule == rules_.end()) {
    for (Line& line : lines) record({}, std::move(line));
    return true;
  }
  const Rule::Action action = rule->action;
  if (rule->once) rules_.erase(rule);
  for (const Line& line : lines) record({}, line, std::array{"(held)", "(dropped)", "(twice)"}.at(raw(action)));
  if (action == Rule::Action::hold)
    held_.push_back({std::move(lines), std::move(deliver)});
  else if (action == Rule::Action::duplicate)
    world_.timeline.after(kRound, std::move(deliver));
  return action == Rule::Action::duplicate;
}

void SteadyCluster::end_rules(const std::optional<Pattern>& pattern) {
  std::erase_if(rules_, [&](const Rule& rule) { return !pattern || rule.pattern.text() == pattern->text(); });
}

std::size_t SteadyCluster::deliver_held(const Pattern& pattern) { return let_go(pattern, true); }
std::size_t SteadyCluster::discard_held(const Pattern& pattern) { return let_go(pattern, false); }

std::size_t SteadyCluster::let_go(const Pattern& pattern, bool deliver) {
  return std::erase_if(held_, [&](const Held& held) {
    if (std::ranges::none_of(held.lines, [&](const Line& line) { return pattern.matches(line, t); })) return false;
    for (const Line& line : held.lines) record({}, line, deliver ? "(released)" : "(dropped)");
    if (deliver) world_.timeline.after(kRound / 2, held.deliver);
    return true;
  });
}

// ---- Events and effects ----

void SteadyCluster::see_effects(Process& process, Effects& effects) {
  for (const LogEvent& logged : effects.log_events)
    record({process.name(), "logs"}, {.words = {std::string(logged.event)}, .remark = logged.text});
  std::erase_if(effects.sends, [&](const Send& send) { return !see_send(process, send); });
  std::erase_if(effects.transactions, [&](const Transaction& one) { return !see_transaction(process, one); });
  std::erase_if(effects.disk_requests, [&](const DiskRequest& one) { return !see_disk_request(process, one); });
  std::erase_if(effects.jobs, [&](const JobRequest& one) { return !see_job(process, one); });
  for (const JobId id : effects.cancelled_jobs) {
    StartedJob& job = jobs_.at({&process, id});
    job.cancelled = true;
    record({process.name(), "cancels"}, job.line);
  }
}

/// A message that is held may outlive its sender, and goes to whichever incarnation of its receiver it then finds.
bool SteadyCluster::see_send(Process& process, const Send& send) {
  const bool goes =
      pass({process.name(), "->", send.to}, {word(send.message, process.name(), format_)}, [this, &process, send] {
        find(send.to).process.deliver(Received{process.name(), send.message});
      });
  // The checkers judge what a process says, whether or not it arrives.
  if (!goes) world_.on_send(process, send);
  return goes;
}

/// A transaction that is held may outlive its writer too.
bool SteadyCluster::see_transaction(Process& process, const Transaction& transaction) {
  return pass({process.name(), "->", "etcd"}, word(transaction),
              [this, &process, transaction, life = lives_ended_[&process]] {
                if (life == lives_ended_[&process]) return process.carry_out({.transactions = {transaction}});
                const sim::Endpoint gone{.address = process.name(), .node = process.node(), .open = false};
                world_.etcd.submit(std::make_shared<sim::Endpoint>(gone), transaction, [](const auto&) {});
              });
}

bool SteadyCluster::see_disk_request(Process& process, const DiskRequest& request) {
  const Line& line = disk_requests_[{&process, request.id}] = word(request);
  return pass({process.name(), "->", "disk"}, {line},
              in_this_life(process, [&process, request] { process.carry_out({.disk_requests = {request}}); }));
}

/// A job that is held has not begun. If it is cancelled meanwhile, it ends as soon as it is let go.
bool SteadyCluster::see_job(Process& process, const JobRequest& request) {
  const StartedJob& job = jobs_[{&process, request.id}] = {word(request.job)};
  return pass({process.name(), "->", "threads"}, {job.line}, in_this_life(process, [&process, &job, request] {
                Effects effects{.jobs = {request}};
                if (job.cancelled) effects.cancelled_jobs.push_back(request.id);
                process.carry_out(std::move(effects));
              }));
}

/// A job's outputs have no lines, since they must all arrive before its end. A message has its line where it is sent,
/// and gets no other where it is received.
bool SteadyCluster::see_event(Process& process, const Event& event) {
  const auto pass_from = [&](const char* source, Line line, const auto& what) {
    return pass({process.name(), "<-", source}, {std::move(line)}, in_this_life(process, [this, &process, what] {
                  delivering_ = true;
                  process.deliver(what);
                  delivering_ = false;
                }));
  };
  if (const auto* broken = std::get_if<LinkBroken>(&event)) return pass_from("network", word(*broken), *broken);
  if (const auto* result = std::get_if<TransactionResult>(&event)) return pass_from("etcd", word(*result), *result);
  if (const auto* result = std::get_if<DiskResult>(&event)) {
    Line line = disk_requests_.at({&process, result->id});
    line.words.emplace_back(result->error.empty() ? "done" : "failed");
    return pass_from("disk", std::move(line), *result);
  }
  if (const auto* done = std::get_if<JobDone>(&event)) {
    Line line = jobs_.at({&process, done->job}).line;
    line.words.emplace_back(done->error ? "failed" : "done");
    return pass_from("threads", std::move(line), *done);
  }
  return true;
}

std::function<void()> SteadyCluster::in_this_life(Process& process, std::function<void()> action) {
  return [this, &process, life = lives_ended_[&process], action = std::move(action)] {
    if (life == lives_ended_[&process]) action();
  };
}

// ---- Processes and etcd ----

Post& SteadyCluster::find(const std::string& name) {
  for (Post& post : cluster_.posts())
    if (post.process.name() == name) return post;
  throw std::runtime_error(fmt::format("there is no process called {}", name));
}

Process& SteadyCluster::living(const std::string& name) {
  Process& process = find(name).process;
  if (!process.alive()) throw std::runtime_error(fmt::format("{} is not running", name));
  return process;
}

void SteadyCluster::kill(const std::string& name) { living(name).kill(); }

void SteadyCluster::crash(const std::string& name) {
  kill(name);
  find(name).remembered = {};
}

void SteadyCluster::restart(const std::string& name) {
  Post& post = find(name);
  if (post.process.alive()) crash(name);
  world_.timeline.after(kRound / 2, [this, &post] { cluster_.start(post); });
}

void SteadyCluster::freeze(const std::string& name, Duration length) { living(name).pause(length + kRound / 2); }

void SteadyCluster::terminate(const std::string& name, Terminate request) {
  world_.timeline.after(kRound / 2, [&process = living(name), request] { process.deliver(request); });
}

void SteadyCluster::break_links(const std::string& name) {
  Process& process = living(name);
  world_.timeline.after(kRound / 2, [this, &process] { world_.network.break_links(process.endpoint(), 1); });
}

void SteadyCluster::add_worker() {
  world_.timeline.after(kRound / 2, [this] {
    cluster_.add_worker(true);
    watch(cluster_.posts().back());
  });
}

void SteadyCluster::back_up_etcd() { etcd_backup_.emplace(world_.etcd.contents(), checker_.remember()); }

void SteadyCluster::restore_etcd() {
  if (!etcd_backup_) throw std::runtime_error("etcd has not been backed up");
  const auto& [contents, log] = *etcd_backup_;
  world_.etcd.turn_back(contents);
  checker_.turn_back(log, cluster_.witnessed_beyond(log.state().position().index));
}

void SteadyCluster::back_up_disk(const std::string& name) {
  if (!find(name).drive) throw std::runtime_error(fmt::format("{} has no disk", name));
  disk_backups_[name] = find(name).drive->durable();
}

void SteadyCluster::restore_disk(const std::string& name) {
  if (!disk_backups_.contains(name) || find(name).process.alive())
    throw std::runtime_error(fmt::format("{} has not been backed up, or is running", name));
  find(name).drive->overwrite(disk_backups_.at(name));
}

void SteadyCluster::empty_disk(const std::string& name) {
  if (!find(name).drive || find(name).process.alive())
    throw std::runtime_error(fmt::format("{} has no disk, or is running", name));
  find(name).drive->overwrite({});
}

void SteadyCluster::fill_disk(const std::string& name) {
  if (!find(name).drive) throw std::runtime_error(fmt::format("{} has no disk", name));
  find(name).drive->health = sim::Drive::Health::full;
}

// ---- The client ----

void SteadyCluster::ask(gateway::Request request) {
  const gateway::RequestId id{asked_.size() + 1};
  record({"client", "->", kGateway}, word(request));
  asked_[id] = request;
  world_.timeline.after(kRound / 2, [this, &process = living(kGateway), id] {
    process.post([this, id](Instant now) { find(kGateway).gateway->ask(now, id, asked_.at(id)); });
  });
}

void SteadyCluster::read_status() {
  living(kGateway);
  const gateway::Overview overview = find(kGateway).gateway->overview();
  record({kGateway, "->", "client"}, word(overview));
  checker_.see_called_saved(overview.saved_tick);
}

void SteadyCluster::collect_answers() {
  gateway::Gateway& gateway = *find(kGateway).gateway;
  for (const gateway::Publication& publication : gateway.take_published()) {
    record({kGateway, "->", "client"}, word(publication));
    checker_.see_record(publication.record);
  }
  for (const gateway::Answer& answer : gateway.take_answers()) {
    record({kGateway, "->", "client"}, word(answer.result));
    const gateway::Request& request = asked_.at(answer.requests.front());
    if (const auto* cells = std::get_if<gateway::Cells>(&answer.result))
      checker_.truth().claim_cells(cells->tick, std::get<gateway::AskCells>(request).window, cells->parts);
    const auto* done = std::get_if<gateway::Done>(&answer.result);
    if (done == nullptr) continue;
    const auto& action = std::get<Command::Action>(request);
    if (std::holds_alternative<Command::Save>(action)) checker_.see_called_saved(done->tick);
    if (const auto* input = std::get_if<Command::AddInput>(&action))
      checker_.see_acknowledged({done->tick, input->key, input->json});
  }
}

}  // namespace tickgrid::transcript
