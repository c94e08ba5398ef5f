#include "data/snapshots/kept_records.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <boost/json.hpp>
#include <sstream>

#include "data/snapshots/snapshot_index.hpp"
#include "data/snapshots/snapshot_links.hpp"

namespace tickgrid::data {
namespace {

namespace fs = std::filesystem;

constexpr const char* kTallyFile = "tally";
/// The first and the last tick of each stretch that the run could not supply.
constexpr const char* kGapsFile = "gaps";
/// Each is synced, so that the work can be given up at any time without a long wait for the disk.
constexpr u64 kBlockBytes = 16 * MiB;
constexpr Tick kTicksInBlock = 4096;
constexpr u64 kMostLineBytes = 64 * KiB;

Path folder_of(const Path& snapshots, const std::string& run) { return snapshots / ("records-" + run); }

/// It is shorter if the file is.
std::string read_part(const Path& path, u64 offset, u64 bytes) {
  const os::UniqueFd file = os::open_to_read(path);
  std::string part(bytes, '\0');
  std::size_t have = 0;
  for (ssize_t got = 0;
       have < bytes && (got = ::pread(file.get(), &part[have], bytes - have, off_t(offset + have))) > 0;)
    have += got;
  part.resize(have);
  return part;
}

/// The file then ends with this text.
void write_part(const Path& path, u64 offset, std::string_view text) {
  const os::UniqueFd file(::open(path.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0644));
  if (!file || ::ftruncate(file.get(), off_t(offset)) != 0) os::refuse_path(path, "write it", errno);
  while (!text.empty()) {
    const ssize_t written = ::pwrite(file.get(), text.data(), text.size(), off_t(offset));
    if (written < 0) os::refuse_path(path, "write it", errno);
    text.remove_prefix(written);
    offset += written;
  }
  if (::fdatasync(file.get()) != 0) os::refuse_path(path, "sync it", errno);
}

void for_each_block(const Path& path, u64 first, u64 end, const std::stop_token& stop,
                    const std::function<void(std::string_view)>& visit) {
  for (u64 offset = first; offset < end; offset += kBlockBytes) {
    if (stop.stop_requested()) throw std::runtime_error("interrupted");
    visit(read_part(path, offset, std::min(kBlockBytes, end - offset)));
  }
}

std::string tally_of(const RunningHash& hash) { return fmt::format("{} {:016x}\n", hash.bytes(), hash.value()); }

bool is_as_written(const Path& file, const RunningHash& written, const RunSource& source) {
  RunningHash found;
  for_each_block(file, 0, written.bytes(), {}, [&](auto block) {
    if (source.is_interrupted()) throw std::runtime_error("interrupted");
    found.add(block);
  });
  return tally_of(found) == tally_of(written);
}

void note_gaps(const Path& file, Tick first, const std::string& lines) {
  std::string gaps;
  std::istringstream records(lines);
  for (std::string line; std::getline(records, line);) {
    const Tick tick = boost::json::parse(line).at("tick").as_int64();
    if (tick > first) gaps += fmt::format("{} {}\n", first, tick - 1);
    first = tick + 1;
  }
  if (!gaps.empty()) os::replace_file(file, os::read_file(file).value_or("") + gaps, os::Durability::durable);
}

/// A disk with a lost archive may have come back.
bool can_fill_a_gap(const Path& file, RunSource& source) {
  std::istringstream gaps(os::read_file(file).value_or(""));
  for (Tick first = 0, last = 0; gaps >> first >> last;) {
    if (!source.records(first, last).empty()) return true;
  }
  return false;
}

}  // namespace

void KeptRecords::open(const std::string& run, Tick branched_from, const std::stop_token& stop) {
  branched_from_ = branched_from;
  folder_ = os::create_private_folder(folder_of(snapshots_, run));
  // Another writer may have begun the file anew.
  const bool has_read_some = hash_.bytes() > 0;
  if (!follow_tally(stop) && !(has_read_some && follow_tally(stop)))
    begin_with(SnapshotLinks(snapshots_, run).find(SnapshotLinks::kLatest), stop);
  read_last_line();
}

/// If that fails, this machine forgets what it has read.
bool KeptRecords::follow_tally(const std::stop_token& stop) {
  const std::string tally = os::read_file(folder_ / kTallyFile).value_or("");
  const u64 bytes = std::strtoull(tally.c_str(), nullptr, 10);
  std::error_code absent;
  const bool is_there = fs::file_size(folder_ / kRecordsFile, absent) >= bytes && !absent;
  if (is_there)
    for_each_block(folder_ / kRecordsFile, hash_.bytes(), bytes, stop, [&](auto block) { hash_.add(block); });
  if (is_there && tally == tally_of(hash_)) return true;
  hash_.reset();
  return false;
}

void KeptRecords::begin_with(const Path& snapshot, const std::stop_token& stop) {
  clear();
  boost::json::value listed;
  try {
    listed = read_index(snapshot).at("files").at(kRecordsFile);
  } catch (const UserError&) {
    return;  // The run has none, and its stores have the records.
  }
  Tick records = 0;
  for_each_block(snapshot / kRecordsFile, 0, listed.at("bytes").to_number<u64>(), stop, [&](auto block) {
    append(block);
    records += std::ranges::count(block, '\n');
  });
  read_last_line();
  const bool has_no_gap = records == last_tick_ - branched_from_;
  listed == entry() && has_no_gap ? write_tally() : clear();
}

/// A record has the digest of the grid and the generation, so one that agrees vouches for all before it.
void KeptRecords::drop_unless_of(RunSource& source) {
  if (last_tick_ == kNoTick ? hash_.bytes() > 0 : source.records(last_tick_, last_tick_) != last_line_) clear();
  if (can_fill_a_gap(folder_ / kGapsFile, source)) clear();
}

void KeptRecords::extend(RunSource& source, Tick tick, Instant deadline) {
  if (last_tick_ >= tick) return;
  drop_unless_of(source);
  add_through(source, tick, deadline);
}

void KeptRecords::end_on(RunSource& source, Tick tick) {
  // The file may have lain there for days, and nothing starts from a snapshot that is damaged.
  if (last_tick_ > tick || !is_as_written(folder_ / kRecordsFile, hash_, source)) clear();
  drop_unless_of(source);
  add_through(source, tick, Instant::max());
  append("");  // It cuts off what a writer that has died did not tally.
}

void KeptRecords::add_through(RunSource& source, Tick tick, Instant deadline) {
  for (Tick asked = std::max(last_tick_, branched_from_); asked < tick;) {
    asked = std::min(tick, asked + kTicksInBlock);
    const std::string lines = source.records(last_tick_ + 1, asked);
    if (lines.empty()) continue;
    note_gaps(folder_ / kGapsFile, std::max(last_tick_, branched_from_) + 1, lines);
    append(lines);
    read_last_line();
    write_tally();
    if (std::chrono::steady_clock::now() > deadline) return;
  }
}

boost::json::object KeptRecords::copy_to(const Path& file, const std::stop_token& stop) {
  RunningHash copied;
  write_part(file, 0, "");
  for_each_block(folder_ / kRecordsFile, 0, hash_.bytes(), stop, [&](auto block) {
    write_part(file, copied.bytes(), block);
    copied.add(block);
  });
  if (tally_of(copied) == tally_of(hash_)) return entry();
  clear();
  throw std::runtime_error(fmt::format("{}: was damaged, and is begun again", (folder_ / kRecordsFile).string()));
}

boost::json::object KeptRecords::move_to(const Path& file) {
  boost::json::object moved = entry();
  fs::rename(folder_ / kRecordsFile, file);
  fs::remove_all(folder_);
  hash_.reset();
  read_last_line();
  return moved;
}

void KeptRecords::remove(const std::string& run) const {
  std::error_code ignored;
  fs::remove_all(folder_of(snapshots_, run), ignored);
}

void KeptRecords::append(std::string_view text) {
  write_part(folder_ / kRecordsFile, hash_.bytes(), text);
  hash_.add(text);
}

/// One that is lost with the power costs only time.
void KeptRecords::write_tally() { os::replace_file(folder_ / kTallyFile, tally_of(hash_), os::Durability::transient); }

void KeptRecords::clear() {
  hash_.reset();
  read_last_line();
  fs::remove(folder_ / kTallyFile);
  append("");
  fs::remove(folder_ / kGapsFile);
}

void KeptRecords::read_last_line() {
  const u64 tail = std::min(hash_.bytes(), kMostLineBytes);
  last_line_ = read_part(folder_ / kRecordsFile, hash_.bytes() - tail, tail);
  if (last_line_.size() > 1) last_line_.erase(0, last_line_.rfind('\n', last_line_.size() - 2) + 1);
  boost::json::error_code damaged;
  const boost::json::value record = boost::json::parse(last_line_, damaged);
  const boost::json::value* tick = record.find_pointer("/tick", damaged);
  last_tick_ = tick != nullptr && tick->is_int64() ? tick->get_int64() : kNoTick;
}

boost::json::object KeptRecords::entry() const { return describe_file(hash_.bytes(), hash_.value()); }

}  // namespace tickgrid::data
