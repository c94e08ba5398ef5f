#include <fmt/format.h>

#include "cli/commands.hpp"
#include "data/snapshot_folder.hpp"
#include "data/store_remains.hpp"
#include "http/input_log_text.hpp"
#include "protocol/codec.hpp"

namespace tickgrid::cli {
namespace {

/// Copies the newest catalogue, and the chunks that it names.
class CatalogueCopier {
 public:
  CatalogueCopier(const data::StoreRemains& remains, data::SnapshotWriter& out) : remains_(remains), out_(out) {}

  /// Returns the saved tick, or the one before if only that is whole.
  std::optional<Tick> copy() {
    const protocol::Testimony& keeper = *std::ranges::max_element(
        remains_.testimonies, {},
        [](const protocol::Testimony& one) { return std::pair(one.essentials.history != 0, one.position.index); });
    if (keeper.essentials.history == 0)
      gaps_.emplace_back("none of these stores keeps the manifests; add the folders of the others");
    if (const auto history = text_of(keeper, keeper.essentials.history)) {
      out_.add("history", *history);
      std::vector<protocol::ChunkRef> archives;
      std::ranges::transform(protocol::decode<protocol::History>(*history).archives, std::back_inserter(archives),
                             &protocol::ArchiveRef::chunk);
      copy_chunks("the records of past ticks", archives);
    }
    for (const u64 chain : {keeper.essentials.saved, keeper.essentials.previous}) {
      const std::optional<std::string> text = text_of(keeper, chain);
      if (!text) continue;
      const auto manifest = protocol::decode<protocol::Manifest>(*text);
      std::vector<protocol::ChunkRef> chunks;
      std::ranges::transform(manifest.chunks, std::back_inserter(chunks), &protocol::CheckpointChunk::ref);
      if (!copy_chunks(fmt::format("saved tick {}", manifest.tick), chunks)) continue;
      out_.add("manifest", *text);
      return manifest.tick;
    }
    return std::nullopt;
  }

  /// What could not be copied, in words for an operator.
  const std::vector<std::string>& gaps() const { return gaps_; }

 private:
  std::optional<std::string> text_of(const protocol::Testimony& keeper, u64 chain) {
    if (chain == 0) return std::nullopt;
    std::optional<std::string> text = protocol::text_of_chain(remains_.pieces, chain);
    if (!text)
      gaps_.push_back(protocol::describe_missing_piece(keeper, protocol::chain_of(remains_.pieces, chain).back()));
    return text;
  }

  bool copy_chunks(std::string_view what, std::span<const protocol::ChunkRef> chunks) {
    std::vector<std::string> missing;
    for (const protocol::ChunkRef& chunk : chunks) {
      if (chunk.size == 0) continue;
      const std::string name = chunk_file_name(key_of(chunk));
      if (const std::optional<std::string> file = remains_.chunk_file(key_of(chunk)))
        out_.add("chunks/" + name, *file);
      else
        missing.push_back(name);
    }
    if (missing.empty()) return true;
    gaps_.push_back(
        fmt::format("there is no sound copy of {} of the chunks of {}; add the folder of a store that has {}",
                    missing.size(), what, missing.front()));
    return false;
  }

  const data::StoreRemains& remains_;
  data::SnapshotWriter& out_;
  std::vector<std::string> gaps_;
};

void print_error(std::string_view heading, std::span<const std::string> lines) {
  for (const std::string& line : lines) fmt::print(stderr, "{}: {}\n", heading, line);
}

}  // namespace

int run(const SnapshotArguments& snapshot) {
  const data::StoreRemains remains = data::StoreRemains::read(snapshot.stores);
  print_error("warning", remains.remarks);
  const protocol::Salvage salvage = salvage_inputs(remains.testimonies, remains.pieces);
  print_error("acknowledged inputs may be missing", salvage.doubts);

  data::SnapshotWriter out(snapshot.out);
  out.add("inputs.jsonl", http::InputLogText().of(salvage.inputs).text());
  CatalogueCopier catalogue(remains, out);
  const std::optional<Tick> tick = catalogue.copy();
  print_error("not recovered", catalogue.gaps());
  const bool is_complete = salvage.doubts.empty() && catalogue.gaps().empty();
  out.finish({{"complete", is_complete},
              {"has_every_input", salvage.doubts.empty()},
              {"inputs", salvage.inputs.size()},
              {"tick", tick ? boost::json::value(*tick) : boost::json::value()},
              {"run", remains.run.name},
              {"run_id", fmt::format("{:016x}", raw(salvage.source.provenance.run))},
              {"scenario", fmt::format("{:016x}", remains.run.scenario)},
              {"entry", raw(salvage.source.position.index)}});
  fmt::print("inputs: {}, in {}\nsaved tick: {}\n{}\n", salvage.inputs.size(), (snapshot.out / "inputs.jsonl").string(),
             tick ? std::to_string(*tick) : "none", is_complete ? "complete" : "NOT KNOWN TO BE COMPLETE");
  return is_complete ? 0 : 1;
}

}  // namespace tickgrid::cli
