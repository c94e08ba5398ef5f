#include "protocol/coordinator/durability/essentials_source.hpp"

#include "base/hash.hpp"
#include "protocol/codec.hpp"
#include "protocol/excerpt.hpp"
#include "protocol/input_in_parts.hpp"

namespace tickgrid::protocol {
namespace {

/// A manifest grows with the cluster, so only this many stores are sent it.
constexpr std::size_t kCatalogueKeepers = 7;
/// To all stores together, so that seals and heartbeats never find a long queue on the leader's link.
constexpr u64 kMostBytesUnderWay = 8 * kPieceBytes;
constexpr u64 kSweepEveryBytes = 2 * MiB;

/// The stores of which a majority must witness an entry.
std::vector<StoreId> witnesses_of(const RunMetadata& metadata) {
  std::vector<StoreId> witnesses;
  witnesses.reserve(metadata.stores.size());
  for (const StoreLocation& store : metadata.stores) {
    if (store.is_lasting) witnesses.push_back(store.id);
  }
  return witnesses;
}

}  // namespace

u64 EssentialsSource::extend(u64 last, std::string_view text) {
  bytes_since_sweep_ += text.size() + (last != 0 ? pieces_.at(last).size() : 0);
  return extend_chain(pieces_, last, text);
}

void EssentialsSource::follow_log() {
  if (bytes_since_sweep_ > kSweepEveryBytes) {
    bytes_since_sweep_ = 0;
    older_pieces_ = std::exchange(pieces_, {});
    for (const u64 hash : chains_of(older_pieces_, newest_)) pieces_[hash] = older_pieces_.at(hash);
  }
  follow_inputs();

  const RunMetadata& metadata = context_.metadata();
  std::vector<StoreId> witnesses = witnesses_of(metadata);
  if (!lineage_ || lineage_->witnesses != witnesses || lineage_->tenures.size() != metadata.tenures.size()) {
    lineage_ = {std::move(witnesses), metadata.tenures};
    newest_.lineage = extend(0, encode(*lineage_));
  }
  const std::tuple version(metadata.archives.size() + metadata.builds.size() + (metadata.origin ? 1 : 0),
                           metadata.kept.size(), metadata.kept.empty() ? LogIndex{} : metadata.kept.back().order,
                           metadata.follows_clock.holds);
  if (std::exchange(history_version_, version) != version) {
    newest_.history = extend(0, encode(History{metadata.archives, metadata.builds, metadata.origin, metadata.kept,
                                               metadata.follows_clock.holds}));
  }
  follow_manifests();
  // The run's own build could not read a witness that has the rest.
  if (context_.awaits_upgrade()) return;
  follow_refusals();
  follow_records();
  newest_.last_possible_tick = context_.state().last_possible_tick();
  newest_.is_paused = is_paused(metadata) ? 1 : 0;
}

/// Once the log begins to forget their reasons, all are left out, so that the chain only grows again.
void EssentialsSource::follow_refusals() {
  const std::span<const RefusedInput> all = context_.metadata().refused_inputs;
  const bool has_reasons = all.size() <= RefusedInput::kMostReasons;
  if (!has_reasons && refusals_ <= RefusedInput::kMostReasons) newest_.refusals = refusals_ = 0;
  std::string text;
  for (const RefusedInput& one : all.subspan(std::exchange(refusals_, all.size())))
    text += pack(RefusedInput{.hash = one.hash, .is_invalid = one.is_invalid, .reason = has_reasons ? one.reason : ""});
  if (!text.empty()) newest_.refusals = extend(newest_.refusals, text);
}

void EssentialsSource::follow_records() {
  const RunMetadata& metadata = context_.metadata();
  const Tick first = metadata.archives.empty() ? metadata.first_tick()
                                               : last_standing_tick(metadata.builds, metadata.archives.back()) + 1;
  const Tick last = context_.state().saved_tick();
  if (first != first_record_ || end_of_records_ > std::max(first, last + 1)) {
    newest_.records = 0;
    first_record_ = end_of_records_ = first;
  }
  if (end_of_records_ > last) return;
  std::string text;
  for (const StoredLog::Link& link : context_.log.links()) {
    for (const TickRecord& record : standing_records(metadata.builds, link.entry)) {
      if (record.tick < end_of_records_ || record.tick > last) continue;
      text += pack(record);
      end_of_records_ = record.tick + 1;
    }
  }
  end_of_records_ = last + 1;
  newest_.records = extend(newest_.records, text);
}

/// All the planned inputs come first, whether or not they are scheduled yet, so that the chain can grow at its end.
void EssentialsSource::follow_inputs() {
  const std::span<const Input> scheduled = context_.schedule().inputs();
  // The run's own build could not read the hashes, so the chain is made anew once that has been replaced.
  if (std::exchange(omits_hashes_, context_.awaits_upgrade()) != context_.awaits_upgrade())
    newest_.inputs = inputs_ = 0;
  // Otherwise the next leader's chain would differ from there on, and the stores would have to fetch all that.
  if (cancels_any(scheduled.subspan(inputs_))) newest_.inputs = inputs_ = 0;
  std::vector<Input> added;
  if (newest_.inputs == 0) {
    std::ranges::copy_if(scheduled, std::back_inserter(added), is_planned);
    std::ranges::copy(context_.metadata().planned_inputs, std::back_inserter(added));
  }
  std::ranges::remove_copy_if(scheduled.subspan(std::exchange(inputs_, scheduled.size())), std::back_inserter(added),
                              is_planned);
  if (omits_hashes_) std::ranges::for_each(added, [](Input& input) { input.body_hash.reset(); });
  if (!added.empty()) newest_.inputs = extend(newest_.inputs, pack_inputs(added));
}

/// A manifest is cut once. Its chunks may move to other stores afterwards, and are then found by their names.
void EssentialsSource::follow_manifests() {
  const std::map<LogIndex, u64> known = std::exchange(manifests_, {});
  const auto chain = [&](const std::optional<Manifest>& manifest) -> u64 {
    if (!manifest) return 0;
    const LogIndex order = manifest->order;
    return manifests_[order] = known.contains(order) ? known.at(order) : extend(0, encode(*manifest));
  };
  newest_.saved = chain(context_.metadata().saved);
  newest_.previous = chain(context_.metadata().previous);
  newest_.saved_tick = context_.state().saved_tick();
}

/// A store that has begun to keep it goes on, so that no copy is dropped before another is made.
bool EssentialsSource::keeps_catalogue(const StoreHeartbeat& heartbeat) const {
  return heartbeat.keeps_catalogue || recruits_.contains(heartbeat.location.id) ||
         context_.detector.stores().size() <= kCatalogueKeepers;
}

Essentials EssentialsSource::for_store(const StoreHeartbeat& heartbeat) const {
  if (keeps_catalogue(heartbeat)) return newest_;
  Essentials few = newest_;
  few.history = few.saved = few.previous = few.records = 0;
  return few;
}

bool EssentialsSource::is_wanting(const StoreHeartbeat& heartbeat) const {
  return heartbeat.lacks_essentials || heartbeat.keeps_catalogue != keeps_catalogue(heartbeat);
}

bool EssentialsSource::is_catalogue_kept(LogIndex entry) const {
  const auto has_it = [&](StoreId store) {
    if (!context_.detector.stores().contains(store)) return false;
    const StoreHeartbeat& heartbeat = context_.detector.stores().at(store).heartbeat;
    return heartbeat.keeps_catalogue && !heartbeat.lacks_essentials && heartbeat.witnessed.index >= entry;
  };
  return std::cmp_greater_equal(std::ranges::count_if(lineage_.value().witnesses, has_it), kQuorum);
}

void EssentialsSource::review() {
  recruit_keepers();
  std::erase_if(bytes_under_way_, [&](const auto& sent) { return !context_.detector.stores().contains(sent.first); });
  answer_requests();
}

void EssentialsSource::recruit_keepers() {
  std::size_t keepers = 0;
  // In a scattered order, since neighbours in the list tend to fail together.
  std::map<u64, StoreId> others;
  for (const StoreId id : lineage_.value().witnesses) {
    const auto heard = context_.detector.stores().find(id);
    if (heard == context_.detector.stores().end()) continue;
    const StoreHeartbeat& heartbeat = heard->second.heartbeat;
    if (heartbeat.leaving || !context_.detector.is_usable(heartbeat.location)) continue;
    if (!keeps_catalogue(heartbeat))
      others[hash_pair(raw(context_.log.run()), raw(id))] = id;
    else if (++keepers == kCatalogueKeepers)
      return;
  }
  for (auto next = others.begin(); next != others.end() && keepers < kCatalogueKeepers; ++next, ++keepers)
    recruits_.insert(next->second);
}

void EssentialsSource::handle(const PieceRequest& request) {
  if (const auto earlier = std::ranges::find(requests_, request.store, &PieceRequest::store);
      earlier != requests_.end())
    *earlier = request;
  else
    requests_.push_back(request);
  bytes_under_way_.erase(request.store);
  answer_requests();
}

void EssentialsSource::hear(const StoreHeartbeat& heartbeat) {
  if (bytes_under_way_.erase(heartbeat.location.id) > 0) answer_requests();
}

void EssentialsSource::answer_requests() {
  if (requests_.empty()) return;
  u64 under_way = 0;
  for (const auto& [store, bytes] : bytes_under_way_) under_way += bytes;
  for (; !requests_.empty() && under_way < kMostBytesUnderWay; requests_.pop_front()) {
    const PieceRequest& request = requests_.front();
    const Pieces& pieces = pieces_.contains(request.hash) ? pieces_ : older_pieces_;
    const auto store = context_.detector.stores().find(request.store);
    if (!pieces.contains(request.hash) || store == context_.detector.stores().end()) continue;
    const Bytes& piece = pieces.at(request.hash);
    const bool goes_on =
        request.known_bytes < piece.size() && is_piece(request.known_hash, piece.slice(0, request.known_bytes));
    const u64 skipped = goes_on ? request.known_bytes : 0;
    context_.effects.send(
        store->second.heartbeat.location.address, Lane::control,
        PieceReply{request.hash, goes_on ? request.known_hash : 0, piece.slice(skipped, piece.size() - skipped)});
    under_way += bytes_under_way_[request.store] = piece.size() - skipped;
  }
}

}  // namespace tickgrid::protocol
