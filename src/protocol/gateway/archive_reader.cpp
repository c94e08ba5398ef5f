#include "protocol/gateway/archive_reader.hpp"

#include "protocol/codec.hpp"
#include "protocol/timing/storage.hpp"

namespace tickgrid::protocol::gateway {
namespace {

constexpr std::size_t kMostWaiters = 1024;
constexpr std::size_t kOpenArchives = 8;
constexpr Duration kLookEvery = 250ms;

const ArchiveRef* archive_of(const ArchiveReader::Subject& subject, const RunMetadata& metadata) {
  const std::vector<ArchiveRef>& archives = metadata.archives;
  const auto last_tick = [&](const ArchiveRef& archive) { return last_standing_tick(metadata.builds, archive); };
  const auto found = std::visit(
      Overloaded{[&](Tick tick) { return std::ranges::lower_bound(archives, tick, {}, last_tick); },
                 [&](Epoch epoch) { return std::ranges::lower_bound(archives, epoch, {}, &ArchiveRef::last_epoch); }},
      subject);
  return found == archives.end() ? nullptr : &*found;
}

}  // namespace

void ArchiveReader::ask(Instant now, RequestId request, Subject subject, Answers& answers, bool skips_lost) {
  if (waiters_.size() >= kMostWaiters) return answers.push_back(unavailable(request, "too many readers of archives"));
  waiters_.push_back({request, subject, now + kArchiveTimeout, skips_lost});
  next_look_ = now;
}

Instant ArchiveReader::advance(Instant now, const RunMetadata& metadata, Effects& effects, Answers& answers) {
  if (std::exchange(builds_, metadata.builds.size()) != metadata.builds.size()) opened_.clear();
  for (const Fetcher::Fetched& fetched : fetcher_.take_fetched()) {
    opened_.push_back(open(fetched, metadata.builds));
    next_look_ = now;
  }
  if (now >= next_look_) {
    std::erase_if(waiters_, [&](const Waiter& waiter) {
      if (now < waiter.deadline) return answer(waiter, metadata, answers);
      answers.push_back(unavailable(waiter.request, "no store has supplied that part of the run's history"));
      return true;
    });
    while (opened_.size() > kOpenArchives) opened_.pop_front();
    if (waiters_.empty()) fetcher_.cancel_all();
    next_look_ = waiters_.empty() ? kNever : now + kLookEvery;
  }
  return std::min(next_look_, fetcher_.advance(now, effects));
}

bool ArchiveReader::answer(const Waiter& waiter, const RunMetadata& metadata, Answers& answers) {
  const ArchiveRef* ref = archive_of(waiter.subject, metadata);
  if (!ref) return false;
  const auto archive = std::ranges::find(opened_, ref->chunk.name, &Opened::name);
  if (archive == opened_.end()) {
    fetcher_.want(ref->chunk, metadata.stores);
    if (!waiter.skips_lost || std::ranges::count(fetcher_.lost(), ref->chunk.name) == 0) return false;
    skipping_.emplace_back(waiter.request, last_standing_tick(metadata.builds, *ref) + 1);
    return true;
  }
  answers.push_back({{waiter.request}, read(*archive, waiter.subject)});
  return true;
}

ArchiveReader::Opened ArchiveReader::open(const Fetcher::Fetched& fetched, std::span<const Build> builds) {
  const auto archive = decode<Archive>(fetched.bytes.text());
  Opened opened{fetched.name, {}, EpochLog(archive.before)};
  for (const Entry& entry : archive.entries) {
    for (const ScheduleChange& change : entry.schedule) opened.epochs.follow(change);
    for (const TickRecord& record : standing_records(builds, entry)) opened.records.try_emplace(record.tick, record);
  }
  return opened;
}

Result ArchiveReader::read(const Opened& archive, const Subject& subject) {
  if (const auto* epoch = std::get_if<Epoch>(&subject)) {
    if (auto table = archive.epochs.find(*epoch)) return *std::move(table);
    return Refusal{Refusal::Kind::not_found, "the run has had no such epoch"};
  }
  Records found;
  for (auto at = archive.records.find(std::get<Tick>(subject)); at != archive.records.end(); ++at) {
    found.records.push_back(at->second);
    if (std::ssize(found.records) == kRecordsInAnswer) break;
  }
  if (found.records.empty()) return Refusal{Refusal::Kind::unavailable, "the tick is missing from its archive"};
  return found;
}

}  // namespace tickgrid::protocol::gateway
