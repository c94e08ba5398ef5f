// All of a coordinator's requests to etcd go through this. Raft gives every member the same transactions, but each
// member evaluates them against its own database. One whose database is corrupt can therefore report a wrong value,
// refuse a write that the others applied, or apply one that they refused. So a result counts only once a majority of
// the members has given it.
#pragma once

#include <deque>

#include "protocol/log/log_copy.hpp"
#include "protocol/state_machine.hpp"

namespace tickgrid::protocol {

/// A transaction that expects this head changes nothing. It serves as a read, since a plain read can be stale.
inline constexpr const char* kNoSuchHead = "";
/// The most that is read from several members at once. All the answers must be in before a standby would take over.
inline constexpr u64 kMostQuorumReadBytes = 256 * KiB;

/// Makes one transaction at a time, by sending it to several members. That is safe because only the first repeat can
/// apply, and each of them returns the head.
class EtcdQuorum {
 public:
  EtcdQuorum(const std::vector<Address>& members, Effects& effects);

  /// Gives up any transaction that is under way.
  void submit(Instant now, Transaction transaction);
  /// The same, and it also reads the entries after the first head's, through the second's. The result has no contents
  /// if the members that answered lack a sound copy of one.
  void submit_and_read(Instant now, Transaction transaction, const Head& after, const Head& through);
  /// Reads the log, or its entries `after` one, from one member at a time, for as long as that takes, until it has all
  /// that some member's head refers to. No majority has vouched for that head, so the result is of use only if it leads
  /// to one for which a majority has. The caller varies `turn`, so as not to depend on one member.
  void read_ahead(Instant now, u64 id, u32 turn, std::optional<LogIndex> after = {});
  /// Takes one member's answer. Returns the transaction's result if that is now known, with contents that are checked.
  std::optional<TransactionResult> handle(TransactionResult answer);
  /// Asks again if it is time to. Returns an unknown result for a transaction that has taken too long.
  std::optional<TransactionResult> advance(Instant now);
  Instant next_call() const { return pending_ ? std::min(pending_->retry_at, pending_->deadline) : kNever; }

  /// Reads every member's whole copy, beside any transaction, only to find out which are damaged.
  void check_members();
  std::vector<Address> damaged_members() const;
  /// Says what is wrong with each of them. It is empty if there is none.
  std::string describe_damage() const;
  /// Those that have served no request for several seconds. A learner serves none.
  std::vector<Address> missing_members() const;
  /// Those that have served no request of this process yet.
  std::vector<Address> unheard_members() const;
  /// Those that have for some seconds answered much more slowly than a majority.
  std::vector<Address> slow_members() const;
  /// As of the last result.
  u64 era() const { return era_; }
  /// Why the last transaction failed, if damage may be the cause.
  const std::string& obstacle() const { return obstacle_; }

 private:
  /// Damage to the base or to an entry, which only a read of every key shows.
  struct LogDamage {
    std::string description;
    /// The damage is over once the member has been replaced, or the base has passed this entry.
    u64 identity = 0;
    LogIndex log_end{};
  };

  struct MemberState {
    Address address;
    Instant asked_at = Instant::min();
    /// It was part of the last majority, and so is among the first to be asked.
    bool preferred = false;
    std::string_view head_damage;
    LogDamage log_damage;
    /// When it was first asked after its last answer.
    std::optional<Instant> awaited_since;
    bool has_answered = false;
    /// How long its last answer took, unless that was to a large read.
    Duration answer_time{};
    /// It rises while its answers are slow, and falls while they are not.
    Duration slow_for{};
    bool is_slow = false;
    /// Above 0 if its check was lost. That is made again once the member answers anything.
    u32 checks_left = 0;

    bool is_missing() const;
    std::string_view damage() const { return head_damage.empty() ? log_damage.description : head_damage; }
  };

  struct Request {
    u32 member = 0;
    bool reads_every_key = false;
    /// The agreed head when it was sent. A sound member cannot answer with an older one.
    Head agreed;
    /// How long before it the member was last asked, up to a second. It is 0 for a large read.
    Duration stands_for{};
    /// For check_members(): how often it may be made, this time included.
    u32 check_tries = 0;
  };

  struct Pending {
    Transaction transaction;
    u64 first_request = 0;
    Instant began;
    Instant retry_at;
    Instant deadline;
    /// Each member's latest answer whose head passed its checksum.
    std::map<u32, TransactionResult> votes;
    Duration retry_every{};
    /// Its answers are so large that their time says nothing about the members.
    bool reads_much = false;
    /// The head whose entries it reads, if that is not the one that it finds.
    std::optional<Head> through;
    /// Only while reading ahead: the members that have yet to be asked, one after another.
    std::optional<std::deque<u32>> untried;
  };

  void begin(Instant now, Transaction transaction, u64 read_bytes);
  void ask(Instant now, u32 member);
  void check(u32 member, u32 tries);
  Request& send(const Transaction& transaction, u32 member);
  std::optional<TransactionResult> read_on(u32 member, TransactionResult answer);
  std::optional<TransactionResult> ask_next();
  TransactionResult give_up();
  MergedLog merge_votes(const Head& head) const;
  void examine(const Request& request, const TransactionResult& answer);
  void note_answer_time(const Request& request, Duration took);
  /// How long it has lately taken for a majority to answer.
  Duration usual_answer_time() const;
  bool votes_differ() const;
  std::optional<TransactionResult> decide(const TransactionResult& latest);

  Effects& effects_;
  std::vector<MemberState> members_;
  /// The host answers every request once it has been silent for a few seconds, which bounds these.
  std::map<u64, Request> requests_;
  u64 next_request_ = 1;
  std::optional<Pending> pending_;
  Head agreed_;
  u64 era_ = 0;
  std::string obstacle_;
  /// A member's, since a transaction last ended.
  std::string complaint_;
};

}  // namespace tickgrid::protocol
