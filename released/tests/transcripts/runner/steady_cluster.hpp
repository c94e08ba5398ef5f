// A simulated cluster in which nothing happens by chance, and every event and effect becomes a line.
#pragma once

#include "checkers/checker.hpp"
#include "wording.hpp"

namespace tickgrid::transcript {

/// What a story does to the events and effects that match a pattern.
struct Rule {
  enum class Action : u8 { hold, drop, duplicate };

  Action action = Action::hold;
  Pattern pattern;
  /// The rule ends with its first match.
  bool once = false;
};

/// Every message and request takes one round of simulated time, and computing takes none. So what happens within a
/// round cannot be cause and effect across processes, and each round's lines are put in the order of their processes.
class SteadyCluster {
 public:
  explicit SteadyCluster(sim::Plan plan);
  SteadyCluster(const SteadyCluster&) = delete;

  void run_one_round();
  Duration now() const { return world_.timeline.now(); }
  /// What has happened since this was last called.
  std::vector<Line> take_lines() { return std::exchange(lines_, {}); }

  void add_rule(Rule rule) { rules_.push_back(std::move(rule)); }
  /// Ends the rules that have exactly this pattern, or all of them.
  void end_rules(const std::optional<Pattern>& pattern);
  /// Each lets go of what is held and matches, and returns how many things that was.
  std::size_t deliver_held(const Pattern& pattern);
  std::size_t discard_held(const Pattern& pattern);

  /// Each of these throws if there is no such process, or it is in no state for it.
  void crash(const std::string& name);
  void kill(const std::string& name);  ///< unlike a crash, it spares the supervisor
  void restart(const std::string& name);
  void freeze(const std::string& name, Duration length);
  void terminate(const std::string& name, Terminate request = {});
  void break_links(const std::string& name);
  void add_worker();

  void back_up_etcd();
  void restore_etcd();
  void back_up_disk(const std::string& name);
  /// The store must not be running.
  void restore_disk(const std::string& name);
  void empty_disk(const std::string& name);
  void fill_disk(const std::string& name);

  /// As a client of the first gateway.
  void ask(gateway::Request request);
  void read_status();

  /// Compares all that was published and answered with the reference. The simulator's other checkers watch throughout.
  void conclude() const { checker_.conclude(); }

  /// The tick that the story calls T.
  std::optional<Tick> t;

 private:
  /// An event or effect that a rule has caught.
  struct Held {
    std::vector<Line> lines;
    std::function<void()> deliver;
  };

  struct StartedJob {
    Line line;
    bool cancelled = false;
  };

  static sim::World& steadied(sim::World& world);
  void watch(sim::Post& post);
  sim::Post& find(const std::string& name);
  sim::Process& living(const std::string& name);

  void record(const Words& who, Line line, std::string_view fate = {});
  /// Records the lines of one event or effect, and applies the first rule that matches any of them. Returns whether it
  /// should go ahead now. `deliver` makes it happen later, or once more.
  bool pass(const Words& who, std::vector<Line> lines, std::function<void()> deliver);
  std::size_t let_go(const Pattern& pattern, bool deliver);

  void see_effects(sim::Process& process, Effects& effects);
  bool see_send(sim::Process& process, const Send& send);
  bool see_transaction(sim::Process& process, const Transaction& transaction);
  bool see_disk_request(sim::Process& process, const DiskRequest& request);
  bool see_job(sim::Process& process, const JobRequest& request);
  bool see_event(sim::Process& process, const Event& event);
  void collect_answers();
  /// Wraps an action so that it does nothing once the process's current incarnation has ended.
  std::function<void()> in_this_life(sim::Process& process, std::function<void()> action);

  sim::Plan plan_;
  sim::World world_;
  sim::Cluster cluster_;
  sim::Checker checker_;
  grid::BatchFormat format_;

  std::vector<Line> lines_;
  std::vector<Rule> rules_;
  std::vector<Held> held_;
  /// While a held event is being delivered, it is not caught again.
  bool delivering_ = false;
  std::map<const sim::Process*, u64> lives_ended_;
  std::map<std::pair<const sim::Process*, u64>, Line> disk_requests_;
  std::map<std::pair<const sim::Process*, JobId>, StartedJob> jobs_;
  std::map<gateway::RequestId, gateway::Request> asked_;
  std::optional<std::pair<sim::Etcd::Contents, sim::LogChecker>> etcd_backup_;
  std::map<std::string, sim::Drive::Files> disk_backups_;
};

}  // namespace tickgrid::transcript
