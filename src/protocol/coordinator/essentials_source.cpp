#include "protocol/coordinator/essentials_source.hpp"

#include "base/hash.hpp"
#include "protocol/codec.hpp"

namespace tickgrid {
namespace {

/// A manifest grows with the cluster, so only this many stores are sent it.
constexpr std::size_t kCatalogueKeepers = 7;
/// To all stores together, so that seals and heartbeats never find a long queue on the leader's link.
constexpr u64 kMostBytesUnderWay = 8 * kPieceBytes;
constexpr u64 kSweepEveryBytes = 2 * MiB;

/// The stores of which a majority must witness an entry.
std::vector<StoreId> witnesses_of(const Books& books) {
  std::vector<StoreId> witnesses;
  witnesses.reserve(books.stores.size());
  for (const StoreLocation& store : books.stores) {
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
  const std::span<const Input> inputs = context_.schedule().inputs();
  if (inputs.size() > inputs_)
    newest_.inputs = extend(newest_.inputs, pack_inputs(inputs.subspan(std::exchange(inputs_, inputs.size()))));

  const Books& books = context_.books();
  std::vector<StoreId> witnesses = witnesses_of(books);
  if (!lineage_ || lineage_->witnesses != witnesses || lineage_->tenures.size() != books.tenures.size()) {
    lineage_ = {std::move(witnesses), books.tenures};
    newest_.lineage = extend(0, encode(*lineage_));
  }
  if (const std::size_t count = books.archives.size() + books.builds.size(); archives_and_builds_ != count) {
    archives_and_builds_ = count;
    newest_.history = extend(0, encode(History{books.archives, books.builds}));
  }
  follow_manifests();
}

/// A manifest is cut once. Its chunks may move to other stores afterwards, and are then found by their names.
void EssentialsSource::follow_manifests() {
  const std::map<LogIndex, u64> known = std::exchange(manifests_, {});
  const auto chain = [&](const std::optional<Manifest>& manifest) -> u64 {
    if (!manifest) return 0;
    const LogIndex order = manifest->order;
    return manifests_[order] = known.contains(order) ? known.at(order) : extend(0, encode(*manifest));
  };
  newest_.saved = chain(context_.books().saved);
  newest_.previous = chain(context_.books().previous);
}

/// A store that has begun to keep it goes on, so that no copy is dropped before another is made.
bool EssentialsSource::keeps_catalogue(const StoreBeat& beat) const {
  return beat.keeps_catalogue || recruits_.contains(beat.location.id) ||
         context_.roll.stores().size() <= kCatalogueKeepers;
}

Essentials EssentialsSource::for_store(const StoreBeat& beat) const {
  return keeps_catalogue(beat) ? newest_ : Essentials{.inputs = newest_.inputs, .lineage = newest_.lineage};
}

bool EssentialsSource::is_wanting(const StoreBeat& beat) const {
  return beat.lacks_essentials || beat.keeps_catalogue != keeps_catalogue(beat);
}

bool EssentialsSource::is_catalogue_kept(LogIndex entry) const {
  const auto has_it = [&](StoreId store) {
    if (!context_.roll.stores().contains(store)) return false;
    const StoreBeat& beat = context_.roll.stores().at(store).beat;
    return beat.keeps_catalogue && !beat.lacks_essentials && beat.witnessed.index >= entry;
  };
  return std::cmp_greater_equal(std::ranges::count_if(lineage_.value().witnesses, has_it), kQuorum);
}

void EssentialsSource::review() {
  recruit_keepers();
  std::erase_if(bytes_under_way_, [&](const auto& sent) { return !context_.roll.stores().contains(sent.first); });
  answer_requests();
}

void EssentialsSource::recruit_keepers() {
  std::size_t keepers = 0;
  // In a scattered order, since neighbours in the list tend to fail together.
  std::map<u64, StoreId> others;
  for (const StoreId id : lineage_.value().witnesses) {
    const auto heard = context_.roll.stores().find(id);
    if (heard == context_.roll.stores().end()) continue;
    const StoreBeat& beat = heard->second.beat;
    if (beat.leaving || !context_.roll.is_usable(beat.location)) continue;
    if (!keeps_catalogue(beat))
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

void EssentialsSource::hear(const StoreBeat& beat) {
  if (bytes_under_way_.erase(beat.location.id) > 0) answer_requests();
}

void EssentialsSource::answer_requests() {
  if (requests_.empty()) return;
  u64 under_way = 0;
  for (const auto& [store, bytes] : bytes_under_way_) under_way += bytes;
  for (; !requests_.empty() && under_way < kMostBytesUnderWay; requests_.pop_front()) {
    const PieceRequest& request = requests_.front();
    const Pieces& pieces = pieces_.contains(request.hash) ? pieces_ : older_pieces_;
    const auto store = context_.roll.stores().find(request.store);
    if (!pieces.contains(request.hash) || store == context_.roll.stores().end()) continue;
    const Bytes& piece = pieces.at(request.hash);
    const bool goes_on =
        request.known_bytes < piece.size() && is_piece(request.known_hash, piece.slice(0, request.known_bytes));
    const u64 skipped = goes_on ? request.known_bytes : 0;
    context_.effects.send(
        store->second.beat.location.address, Lane::control,
        Piece{request.hash, goes_on ? request.known_hash : 0, piece.slice(skipped, piece.size() - skipped)});
    under_way += bytes_under_way_[request.store] = piece.size() - skipped;
  }
}

}  // namespace tickgrid
