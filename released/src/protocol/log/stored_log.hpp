// The log as a leader writes it to etcd. log_copy.hpp has its keys.
//
// etcd takes only so much in one request, so a large value is written in parts by several transactions, and takes
// effect only when the last of them moves the head.
#pragma once

#include <deque>

#include "protocol/log/log_copy.hpp"
#include "protocol/state_machine.hpp"

namespace tickgrid::protocol {

/// The transaction that replaces `seen` by a new leader's head, and clears away unfinished values.
Transaction claim(const std::optional<std::string>& seen, const Head& head);

/// A coordinator's copy of the log, and a leader's only way to change it. One write is under way at a time, and nobody
/// is told of an entry until etcd has it.
class StoredLog {
 public:
  struct Link {
    Entry entry;
    LogPosition position;
    Instant committed_at;
    u64 bytes = 0;
  };

  enum class Progress : u8 { none, confirmed, committed, deposed };

  /// Builds the log from a read of every key, once merge_copies has checked it.
  StoredLog(Instant now, const Head& head, const LogCopy& contents);
  /// Moves on to a head that this process has read or claimed. `contents` has the entries that this copy lacks. Returns
  /// false if the log has a new base or has lost entries, and this copy is then of no further use.
  [[nodiscard]] bool follow(Instant now, const Head& head, const LogCopy& contents);
  /// If the head has a later base, and this copy has the entries that make it, takes that base without reading it.
  void catch_up_with_base(const Head& head);
  /// Whether follow() could succeed, as far as the two heads show.
  bool may_lead_to(const Head& head) const;

  const Head& head() const { return head_; }
  const RunState& state() const { return state_; }
  Term term() const { return head_.term; }
  RunId run() const { return head_.run; }
  const RunImage& base() const { return base_; }
  u64 base_bytes() const { return base_bytes_; }
  /// The entries after the base.
  const std::deque<Link>& links() const { return links_; }
  /// The entries after this index.
  auto links_after(LogIndex index) const {
    return std::ranges::subrange(std::ranges::upper_bound(links_, index, {}, index_of), links_.end());
  }
  u64 bytes_after_base() const { return bytes_after_base_; }
  /// Whether some process's position shows a log other than this one, as far as can be told.
  bool contradicts(LogPosition position) const;
  /// The same for a store's witness, which can be told however old it is.
  bool contradicts(LogPosition position, Provenance provenance) const;
  /// Of the log's end.
  Provenance provenance() const { return {run(), state_.author_of(state_.position().index)}; }

  /// Writes that were begun, and that etcd has confirmed. A confirmation proves that this process still led when the
  /// write began.
  u64 writes_begun() const { return head_.writes + (writing() ? 1 : 0); }
  u64 writes_confirmed() const { return head_.writes; }
  Instant confirmed_at() const { return confirmed_at_; }

  bool writing() const { return !steps_.empty(); }
  bool appending() const { return entry_.has_value(); }
  /// Whether the entry under way puts this worker in a roster.
  bool is_enlisting(WorkerId worker) const;
  /// Each needs !writing(). With a new base, the entries up to it leave etcd.
  void append(Entry entry, std::optional<RunImage> new_base);
  void touch();
  /// Each write that begins from now on says so.
  void note_trusted_in(u64 era) { trusted_era_ = era; }

  /// Names the next new base in advance. A base holds every input, and would hold up its entry for long, so one part of
  /// it is written with each append and each touch from now on.
  void prepare_base(const RunImage& image);
  /// Whether more of it is left than the last part, which goes with the entry that moves the base.
  bool preparing_base() const;

  /// Whether there is one to send, and the result of none is awaited.
  bool has_transaction() const { return writing() && !awaits_result_; }
  /// `heard` is for Head::heard.
  std::optional<Transaction> next_transaction(u32 heard);
  Progress handle(Instant now, const TransactionResult& result);

 private:
  struct Step {
    Head head;
    Transaction transaction;
  };

  struct NextBase {
    LogIndex index{};
    std::string encoded;
    std::size_t staged_parts = 0;
  };

  static LogIndex index_of(const Link& link) { return link.position.index; }
  void stage(std::string_view folder, LogIndex index, std::string_view value, std::size_t part);
  void stage_base_part();
  void commit(Instant now);

  Head head_;
  std::optional<u64> trusted_era_;
  RunImage base_;
  u64 base_bytes_ = 0;
  std::deque<Link> links_;
  u64 bytes_after_base_ = 0;
  RunState state_;
  Instant confirmed_at_;

  std::deque<Step> steps_;
  bool awaits_result_ = false;
  std::optional<Entry> entry_;
  u64 entry_bytes_ = 0;
  std::optional<RunImage> new_base_;
  std::optional<NextBase> next_base_;
};

}  // namespace tickgrid::protocol
