#include "timed_model.hpp"

#include "tickgrid/extras.hpp"

namespace tickgrid::sim {
namespace {

class TimedModel final : public Kernel, public WithExtras {
 public:
  TimedModel(const Kernel& model, const Plan& plan, World& world, Process& process)
      : model_(model.clone()), plan_(plan), world_(world), process_(process) {
    imported = model.imported;
  }

  const Schema& schema() const override { return model_->schema(); }
  Extras extras() const override { return extras_of(*model_); }
  Description describe() const override { return model_->describe(); }
  std::unique_ptr<Kernel> clone() const override {
    return std::make_unique<TimedModel>(*model_, plan_, world_, process_);
  }

  std::optional<IgnitionSite> add_input(const Settings& input, Tick tick) override {
    take_time(200us, world_.random.one_in(12));
    return model_->add_input(input, tick);
  }

  /// The time of a whole search is taken at its first question, which is about the whole map.
  bool ignites(Square square, Tick tick) override {
    // No tick can be sealed until its activations are known, so they must be quick where ticks have to be on time.
    const bool may_be_slow = plan_.severity != Severity::calm || plan_.run.period == Duration{};
    if (square.side == kMapSide) take_time(10us, may_be_slow && world_.random.one_in(500));
    return model_->ignites(square, tick);
  }

  bool habitable(Square square, Tick tick) override { return model_->habitable(square, tick); }
  std::vector<PageNumber> pages(Square square) const override { return model_->pages(square); }
  void step(TileStep& step) override { model_->step(step); }

 private:
  void take_time(Duration usual, bool slow) {
    slow &= world_.timeline.now() < plan_.fault_period;
    const Duration time = slow ? world_.random.scale(usual, plan_.slowest_model_call) : usual;
    // A log event may get its process killed, which must not happen in the middle of a call.
    const auto log_slow_call = [&world = world_, &process = process_] {
      if (process.alive()) world.on_log_event(process, {LogEvent::Level::debug, "model_took_seconds"});
    };
    if (time > 1s) world_.timeline.after(0ms, log_slow_call);
    process_.spend(time);
  }

  std::unique_ptr<Kernel> model_;
  const Plan& plan_;
  World& world_;
  Process& process_;
};

}  // namespace

Duration planning_time(std::string_view job, const Plan& plan, World& world) {
  if (plan.slowest_model_call == Duration{} || (job != "plan_moves" && job != "sum_load" && job != "cut_table"))
    return {};
  // A tick with a large activation waits for its plan, so plans must be quick where ticks have to be on time.
  const bool may_be_slow =
      (plan.severity != Severity::calm || plan.run.period == Duration{}) && world.timeline.now() < plan.fault_period;
  return world.random.scale(50us, may_be_slow && world.random.one_in(8) ? plan.slowest_model_call : 30ms);
}

std::shared_ptr<const Kernel> timed_model(const Plan& plan, World& world, Process& process) {
  return std::make_shared<TimedModel>(*plan.scenario.kernel, plan, world, process);
}

}  // namespace tickgrid::sim
