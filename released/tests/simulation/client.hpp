#pragma once

#include <set>

#include "checkers/checker.hpp"

namespace tickgrid::sim {

/// A client of one gateway, across that gateway's restarts. It follows the tick stream, queries, sends inputs and
/// commands, and checks that what it is told comes in order.
class Client {
 public:
  Client(World& world, Cluster& cluster, Checker& checker, const Plan& plan, Post& post);

  /// From now on it asks only for what outstanding_answers() lists, and for the run to go on if it is paused.
  void wind_down() { winding_down_ = true; }
  /// What it still waits for: every tick's record, an answer from the last tick, the fate of its inputs. Empty if
  /// nothing.
  std::string outstanding_answers() const;
  void trust_log();
  void query(const grid::Window& window, Tick min_tick);
  Tick highest_answered() const { return highest_answered_; }

 private:
  using OnResult = std::function<void(const gateway::Result&)>;

  void act();
  void ask(gateway::Request request, OnResult on_result);
  void collect();

  void see_publication(const gateway::Publication& publication);
  void catch_up();
  void query();
  void look_at_run();
  void look_up_table();
  void draw_inputs(int count);
  void send_input(const Command::AddInput& input);
  void operate();
  void copy_checkpoint();
  /// `is_promised`: nothing can excuse that the run has let go of it.
  void copy_chunk(const ChunkRef& chunk, bool is_promised);

  World& world_;
  Cluster& cluster_;
  Checker& checker_;
  const Plan& plan_;
  Post& post_;
  bool winding_down_ = false;
  std::map<gateway::RequestId, OnResult> asked_;
  u64 requests_ = 0;

  /// The first tick whose record it lacks.
  Tick next_record_ = plan_.first_tick();
  bool catching_up_ = false;
  Tick last_streamed_ = kNoTick;  ///< from this incarnation of the gateway
  Tick highest_seen_ = kNoTick;   ///< from any incarnation, in the stream or in an answer
  Tick highest_answered_ = kNoTick;
  /// By key. Each is sent again until it is acknowledged or refused for good.
  std::map<std::string, std::string> inputs_;
  std::set<std::string> refused_;
  u64 inputs_drawn_ = 0;
  Duration next_copy_at_{};
};

}  // namespace tickgrid::sim
