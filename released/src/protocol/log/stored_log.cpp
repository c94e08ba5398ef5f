#include "protocol/log/stored_log.hpp"

#include <fmt/format.h>

#include "base/hash.hpp"

namespace tickgrid::protocol {
namespace {

/// A part holds up the next entry, and the head stands still meanwhile, so it must be quick even on a slow link.
constexpr std::size_t kPartBytes = 128 * KiB;

std::pair<std::string, std::string> through(std::string_view folder, LogIndex index) {
  return {key_prefix(folder, LogIndex{}), key_prefix(folder, successor(index))};
}

u64 transaction_id(const Head& head) { return hash_text(encode(head)); }

}  // namespace

Transaction claim(const std::optional<std::string>& seen, const Head& head) {
  return {.id = transaction_id(head),
          .expected_head = seen,
          .puts = {{"head", encode_head(head)}},
          .delete_ranges = {keys_after("log", head.position.index), keys_after("base", head.base)}};
}

StoredLog::StoredLog(Instant now, const Head& head, const LogCopy& contents) : head_(head) {
  if (head.base != LogIndex{}) {
    const std::string encoded = joined_parts(contents, key_prefix("base", head.base));
    base_ = decode<RunImage>(encoded);
    base_bytes_ = encoded.size();
  }
  state_ = RunState(base_);
  ensure(follow(now, head, contents), "the log in etcd does not lead to its head");
}

void StoredLog::catch_up_with_base(const Head& head) {
  if (head.base <= head_.base || head.base > head_.position.index) return;
  const std::ranges::subrange archived(links_.cbegin(), links_after(head.base).begin());
  RunState state(base_);
  for (const Link& link : archived) state.apply(link.entry);
  RunImage image = state.image();
  const std::string encoded = encode(image);
  if (hash_text(encoded) != head.base_hash) return;

  for (const Link& link : archived) bytes_after_base_ -= link.bytes;
  links_.erase(archived.begin(), archived.end());
  base_ = std::move(image);
  base_bytes_ = encoded.size();
  head_.base = head.base;
  head_.base_hash = head.base_hash;
  head_.log_bytes = base_bytes_ + bytes_after_base_;
}

bool StoredLog::may_lead_to(const Head& head) const {
  if (head.base != head_.base || head.base_hash != head_.base_hash || head.log_bytes < head_.log_bytes) return false;
  return head_.position == head.position || head_.position.index < head.position.index;
}

bool StoredLog::follow(Instant now, const Head& head, const LogCopy& contents) {
  if (!may_lead_to(head)) return false;
  while (state_.position().index < head.position.index) {
    const std::string encoded = joined_parts(contents, key_prefix("log", successor(state_.position().index)));
    if (encoded.empty()) return false;
    auto entry = decode<Entry>(encoded);
    if (entry.previous_hash != state_.position().hash) return false;
    bytes_after_base_ += encoded.size();
    state_.apply(entry);
    links_.push_back({std::move(entry), state_.position(), Instant::min(), encoded.size()});
  }
  head_ = head;
  confirmed_at_ = now;
  return state_.position() == head.position;
}

bool StoredLog::contradicts(LogPosition position) const {
  if (position.index > state_.position().index) return true;
  const auto link = std::ranges::lower_bound(links_, position.index, {}, index_of);
  return link != links_.end() && link->position.index == position.index && link->position != position;
}

bool StoredLog::contradicts(LogPosition position, Provenance provenance) const {
  if (position.index == LogIndex{}) return false;
  // An author writes each index once, and only on top of the one log that it has read.
  return contradicts(position) || provenance != Provenance{run(), state_.author_of(position.index)};
}

bool StoredLog::is_enlisting(WorkerId worker) const {
  const auto names = [&](const auto& members) { return std::ranges::count(members, worker, &Member::id) > 0; };
  const auto enlists = [&](const ScheduleChange& change) {
    if (const auto* restart = std::get_if<Restart>(&change)) return names(restart->roster);
    if (const auto* rebuild = std::get_if<Rebuild>(&change)) return rebuild->heir.id == worker;
    const auto* cutover = std::get_if<Cutover>(&change);
    return cutover != nullptr && names(cutover->joining);
  };
  return entry_ && std::ranges::any_of(entry_->schedule, enlists);
}

void StoredLog::append(Entry entry, std::optional<RunImage> new_base) {
  entry.index = successor(head_.position.index);
  entry.term = head_.term;
  entry.author = Author{hash_pair(raw(head_.incarnation), raw(head_.term))};
  entry.previous_hash = head_.position.hash;
  const std::string encoded = encode(entry);
  if (new_base) prepare_base(*new_base);
  while (new_base && preparing_base()) stage_base_part();
  if (new_base || preparing_base()) stage_base_part();
  for (std::size_t part = 0; part * kPartBytes < encoded.size(); ++part) stage("log", entry.index, encoded, part);

  Step& last = steps_.back();
  last.head.position = {entry.index, hash_text(encoded)};
  last.head.log_bytes = base_bytes_ + bytes_after_base_ + encoded.size();
  if (new_base) {
    last.head.base = new_base->position.index;
    last.head.base_hash = hash_text(next_base_->encoded);
    last.transaction.delete_ranges = {through("base", head_.base), through("log", last.head.base)};
    bytes_after_base_ = 0;
    for (const Link& link : links_after(last.head.base)) bytes_after_base_ += link.bytes;
    last.head.log_bytes = next_base_->encoded.size() + bytes_after_base_ + encoded.size();
  }
  bytes_after_base_ += encoded.size();
  entry_ = std::move(entry);
  entry_bytes_ = encoded.size();
  new_base_ = std::move(new_base);
}

void StoredLog::touch() {
  if (preparing_base()) return stage_base_part();
  steps_.push_back({.head = head_});
}

void StoredLog::prepare_base(const RunImage& image) {
  if (!next_base_) next_base_ = {image.position.index, encode(image)};
  ensure(next_base_->index == image.position.index, "two bases are written at once");
}

bool StoredLog::preparing_base() const {
  return next_base_ && (next_base_->staged_parts + 1) * kPartBytes < next_base_->encoded.size();
}

void StoredLog::stage_base_part() { stage("base", next_base_->index, next_base_->encoded, next_base_->staged_parts++); }

void StoredLog::stage(std::string_view folder, LogIndex index, std::string_view value, std::size_t part) {
  steps_.push_back({.head = head_});
  steps_.back().transaction.puts.emplace_back(fmt::format("{}{:04x}", key_prefix(folder, index), part),
                                              value.substr(part * kPartBytes, kPartBytes));
}

std::optional<Transaction> StoredLog::next_transaction(u32 heard) {
  if (!writing() || std::exchange(awaits_result_, true)) return std::nullopt;
  auto& [head, transaction] = steps_.front();
  // A retry must be the very same transaction, since the first attempt may yet apply.
  if (!transaction.expected_head) {
    head.writes = head_.writes + 1;
    head.heard = heard;
    head.trusted_era = trusted_era_.value_or(head_.trusted_era);
    transaction.id = transaction_id(head);
    transaction.expected_head = encode_head(head_);
    transaction.puts.emplace_back("head", encode_head(head));
  }
  return transaction;
}

StoredLog::Progress StoredLog::handle(Instant now, const TransactionResult& result) {
  if (!writing() || result.id != steps_.front().transaction.id) return Progress::none;
  awaits_result_ = false;
  if (result.outcome == TransactionResult::Outcome::unknown) return Progress::none;
  if (result.head != encode_head(steps_.front().head)) return Progress::deposed;
  head_ = steps_.front().head;
  steps_.pop_front();
  confirmed_at_ = now;
  if (writing() || !entry_) return Progress::confirmed;
  commit(now);
  return Progress::committed;
}

void StoredLog::commit(Instant now) {
  state_.apply(*entry_);
  links_.push_back({*std::exchange(entry_, std::nullopt), state_.position(), now, entry_bytes_});
  if (!new_base_) return;
  base_ = *std::exchange(new_base_, std::nullopt);
  base_bytes_ = std::exchange(next_base_, std::nullopt)->encoded.size();
  links_.erase(links_.cbegin(), links_after(base_.position.index).begin());
}

}  // namespace tickgrid::protocol
