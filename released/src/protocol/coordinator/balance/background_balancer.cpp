#include "protocol/coordinator/balance/background_balancer.hpp"

#include <ranges>

namespace tickgrid::protocol {
namespace {

/// What the balancer has not been told yet.
struct News {
  std::shared_ptr<const std::vector<RangeLoad>> assumed_load;
  std::optional<partition::LoadSample> sample;
  std::map<Tick, std::shared_ptr<const ActivatedTiles>> activations;
  bool requested = false;
};

void tell(partition::Balancer& balancer, const News& news) {
  const auto activate = [&](auto first, auto end) {
    for (const auto& [tick, tiles] : std::ranges::subrange(first, end)) balancer.activate(tick, tiles->load());
  };
  if (news.assumed_load) balancer.assume(*news.assumed_load);
  const auto unsampled = news.sample ? news.activations.lower_bound(news.sample->tick) : news.activations.begin();
  activate(news.activations.begin(), unsampled);
  if (news.sample) balancer.observe(*news.sample);
  activate(unsampled, news.activations.end());
  if (news.requested) balancer.request_repartition();
}

Job plan_job(std::shared_ptr<partition::Balancer> balancer, News news, const partition::Situation& situation,
             partition::MovePlan current) {
  // A situation only refers to its table and its workers, so the job needs copies of those.
  return serial_job("plan_moves", [balancer = std::move(balancer), news = std::move(news), current = std::move(current),
                                   tick = situation.tick, table = situation.table,
                                   workers = std::vector(situation.workers.begin(), situation.workers.end()),
                                   policy = situation.policy] {
    tell(*balancer, news);
    return balancer->plan({tick, table, workers, policy}, current);
  });
}

}  // namespace

BackgroundBalancer::BackgroundBalancer(Effects& effects, u32 reach, std::shared_ptr<const std::vector<RangeLoad>> load)
    : balancer_(std::make_shared<partition::Balancer>(reach)), assumed_load_(std::move(load)), job_(effects) {}

void BackgroundBalancer::expect(Tick tick, std::shared_ptr<const ActivatedTiles> tiles) {
  const auto known = activations_.find(tick);
  // Every live input has the ticks after it searched again, mostly with the same result.
  const bool is_same = known != activations_.end() && known->second.tiles->hash == tiles->hash;
  if (tiles->count == 0) {
    activations_.erase(tick);
  } else if (!is_same) {
    activations_[tick] = {std::move(tiles)};
  }
}

void BackgroundBalancer::plan_if_due(const partition::Situation& situation) {
  if (job_.running()) return;
  std::erase_if(activations_, [&](const auto& entry) {
    return entry.first < situation.tick && entry.second.progress == Activation::Progress::counted;
  });
  News news{.assumed_load = std::move(assumed_load_),
            .sample = std::exchange(sample_, std::nullopt),
            .requested = std::exchange(requested_, false)};
  for (auto& [tick, activation] : activations_) {
    if (activation.progress != Activation::Progress::waiting) continue;
    activation.progress = Activation::Progress::in_job;
    news.activations[tick] = activation.tiles;
  }
  const bool has_news = news.assumed_load || news.sample || news.requested || !news.activations.empty();
  const bool must_spread_again = plan_came_late_ && !activations_.empty();
  if (!has_news && !must_spread_again && plan_.is_for(situation.workers)) return;
  job_tick_ = situation.tick;
  job_has_sample_ = news.sample.has_value();
  job_.start(plan_job(balancer_, std::move(news), situation, plan_));
}

void BackgroundBalancer::handle(JobOutput& output) {
  if (partition::MovePlan* plan = job_.output<partition::MovePlan>(output)) job_plan_ = std::move(*plan);
}

void BackgroundBalancer::handle(const JobDone& done, Tick tick, const partition::Table& table) {
  if (!job_.ends(done)) return;
  plan_ = std::exchange(job_plan_, std::nullopt).value();
  plan_.catch_up(tick, table, std::exchange(moves_during_job_, {}));
  plan_came_late_ = tick != job_tick_;
  job_has_sample_ = false;
  for (Activation& activation : activations_ | std::views::values) {
    if (activation.progress == Activation::Progress::in_job) activation.progress = Activation::Progress::counted;
  }
}

std::vector<partition::Move> BackgroundBalancer::take_moves(const partition::Situation& situation) {
  std::vector<partition::Move> moves = plan_.take_moves(situation);
  if (job_.running()) moves_during_job_.insert(moves_during_job_.end(), moves.begin(), moves.end());
  return moves;
}

u64 BackgroundBalancer::uncounted_bytes(Tick tick) const {
  u64 bytes = 0;
  for (const auto& [its_tick, activation] : activations_) {
    if (its_tick <= tick && activation.progress != Activation::Progress::counted) bytes += activation.tiles->bytes();
  }
  return bytes;
}

u64 BackgroundBalancer::unplanned_bytes(Tick tick, std::span<const partition::WorkerCapacity> workers) const {
  const auto activation = activations_.find(tick);
  if (activation == activations_.end()) return 0;
  const bool is_counted = activation->second.progress == Activation::Progress::counted;
  if (is_counted && !plan_came_late_ && plan_.is_for(workers)) return 0;
  return uncounted_bytes(tick) + (is_counted ? activation->second.tiles->bytes() : 0);
}

}  // namespace tickgrid::protocol
