#include "protocol/store/store.hpp"

#include "fixtures.hpp"
#include "protocol/essentials.hpp"
#include "protocol/timing/heartbeats.hpp"
#include "protocol/timing/storage.hpp"

namespace tickgrid::store_test {
namespace {

/// Store 0, on a disk that does nothing until it is told to.
class StoreTest : public testing::Test {
 protected:
  void start() {
    StoreOptions options{kStores[0], Incarnation{1}, {"leader"}};
    for (const auto& [name, bytes] : files) options.files.push_back(name);
    store_ = make_store(options);
    advance();
  }

  Lines receive(const Address& from, Message message) {
    store_->handle(now_, Received{from, std::move(message)});
    return advance();
  }

  bool exits_when_asked_to_drain() {
    store_->handle(now_, Terminate{.for_good = true});
    return store_->take_effects().exit;
  }

  Lines work_disk() {
    Lines lines;
    while (!requests_.empty()) {
      for (const DiskRequest& request : std::exchange(requests_, {})) store_->handle(now_, perform(request));
      std::ranges::copy(advance(), std::back_inserter(lines));
    }
    return lines;
  }

  Lines wait(Duration length) {
    Lines lines;
    for (const Instant end = now_ + length; now_ < end;) {
      now_ += kHeartbeatInterval;
      std::ranges::copy(advance(), std::back_inserter(lines));
      std::ranges::copy(work_disk(), std::back_inserter(lines));
    }
    return lines;
  }

  std::map<std::string, Bytes> files;
  std::string write_error;
  std::string read_error;
  std::string witness_read_error;
  std::optional<StoreHeartbeat> heartbeat;
  std::size_t removals = 0;
  std::vector<PieceRequest> asked;

 private:
  Lines advance() {
    store_->advance(now_);
    const Effects effects = store_->take_effects();
    std::ranges::copy(effects.disk_requests, std::back_inserter(requests_));
    for (const Send& send : effects.sends)
      if (const auto* sent = std::get_if<StoreHeartbeat>(&send.message)) heartbeat = *sent;
    for (const Send& send : effects.sends)
      if (const auto* sent = std::get_if<PieceRequest>(&send.message)) asked.push_back(*sent);
    return transcript(effects.sends);
  }

  DiskResult perform(const DiskRequest& request) {
    using enum DiskRequest::Kind;
    removals += request.kind == remove ? 1 : 0;
    if (request.kind == remove) files.erase(request.file);
    if (request.kind == write && write_error.empty()) files[request.file] = request.bytes;
    if (request.kind != read) return {request.id, request.kind == write ? write_error : ""};
    if (request.file == kWitnessFile && !witness_read_error.empty()) return {request.id, witness_read_error};
    if (!files.contains(request.file)) return {request.id, "no such file", true};
    if (!read_error.empty()) return {request.id, read_error};
    return {request.id, "", false, files[request.file]};
  }

  Instant now_{1h};
  std::unique_ptr<StateMachine> store_;
  std::vector<DiskRequest> requests_;
};

TEST_F(StoreTest, SaysSyncedOnlyOnceTheDiskHas) {
  const Chunk chunk("0123456789");
  start();
  EXPECT_EQ(receive("w", chunk.part(0, 4)), Lines{"w: receiving 4"});
  EXPECT_EQ(receive("w", chunk.part(2, 10)), Lines{"w: receiving 10"});
  EXPECT_EQ(receive("w", chunk.part(10, 10)), Lines{"w: receiving 10"});
  EXPECT_EQ(work_disk(), Lines{"w: synced 10"});
  EXPECT_EQ(receive("w", chunk.part(10, 10)), Lines{"w: synced 10"});
  EXPECT_EQ(files.at(chunk.file_name()).text(), chunk.file().text());
}

TEST_F(StoreTest, RefusesAGapAWrongHashAndTheRestOfAnAbandonedUpload) {
  Chunk chunk("0123456789");
  start();
  EXPECT_EQ(receive("w", chunk.part(4, 10)), Lines{"w: failed 0"});
  receive("w", chunk.part(0, 4));
  wait(10s);
  EXPECT_EQ(receive("w", chunk.part(4, 10)), Lines{"w: failed 0"});
  ++chunk.ref.hash;
  EXPECT_EQ(receive("w", chunk.whole()), (Lines{"w: receiving 10", "w: failed 0"}));
  work_disk();
  EXPECT_TRUE(files.empty());
}

TEST_F(StoreTest, KeepsAnUploadThatItsSenderInterruptsForAnotherChunk) {
  const Chunk first("0123456789");
  Chunk second("abcdefghij");
  second.ref.name.part = 1;
  start();
  receive("w", first.part(0, 4));
  for (u64 sent = 0; sent < 4; ++sent) {
    wait(kAbandonUploadAfter / 2);
    receive("w", second.part(sent, sent + 1));
  }
  EXPECT_EQ(receive("w", first.part(4, 10)), Lines{"w: receiving 10"});
}

TEST_F(StoreTest, DoesNotVouchForAFileThatItMerelyFound) {
  const Chunk chunk("0123456789");
  files[chunk.file_name()] = chunk.file();  // perhaps only in the page cache
  start();
  work_disk();
  EXPECT_EQ(receive("w", chunk.whole()), Lines{"w: receiving 10"});
  EXPECT_EQ(work_disk(), Lines{"w: synced 10"});
}

TEST_F(StoreTest, ReportsAFailedWriteUntilAProbeWorks) {
  start();
  write_error = "no space left on device";
  receive("w", Chunk("0123456789").whole());
  EXPECT_EQ(work_disk(), Lines{"w: failed 10"});
  wait(3s);
  EXPECT_EQ(heartbeat->problem, "no space left on device");
  write_error.clear();
  wait(2s);
  EXPECT_EQ(heartbeat->problem, "");
  EXPECT_TRUE(files.empty());
}

TEST_F(StoreTest, ReportsADiskThatWritesButCannotRead) {
  const Chunk chunk("0123456789");
  files[chunk.file_name()] = chunk.file();
  read_error = "input/output error";
  start();
  wait(3s);
  EXPECT_EQ(heartbeat->problem, "input/output error");
  read_error.clear();
  wait(2s);
  EXPECT_EQ(heartbeat->problem, "");
}

TEST_F(StoreTest, DrainsWithoutALeaderOnlyIfItHasWitnessedNothing) {
  files[std::string(kWitnessFile)] = witness_file({LogIndex{7}, 1}, {});
  start();
  EXPECT_FALSE(exits_when_asked_to_drain()) << "it has yet to read its witness";
  work_disk();
  EXPECT_FALSE(exits_when_asked_to_drain());

  files.clear();
  start();
  work_disk();
  EXPECT_TRUE(exits_when_asked_to_drain());
}

TEST_F(StoreTest, WithholdsAcknowledgementsWhileTheDiskLags) {
  const Chunk small("0123456789");
  start();
  receive("w", Chunk(std::string(17 * MiB, 'x'), 8).whole());
  EXPECT_EQ(receive("v", small.part(0, 4)), Lines{});
  EXPECT_THAT(work_disk(), testing::Contains("v: receiving 4"));
}

TEST_F(StoreTest, ServesSoundChunksAndDeniesDamagedOnes) {
  const Chunk sound("0123456789", 1);
  const Chunk cut("0123456789", 2);
  files = {{sound.file_name(), sound.file()}, {cut.file_name(), cut.file().slice(0, 50)}};
  start();
  receive("a", ChunkRequest{sound.ref.name, sound.ref.hash, 4, 100});
  receive("b", ChunkRequest{cut.ref.name, cut.ref.hash, 0, 2});
  EXPECT_THAT(work_disk(), testing::UnorderedElementsAre("a: part 4+6", "b: missing"));
  EXPECT_EQ(receive("c", ChunkRequest{sound.ref.name, sound.ref.hash + 1, 0, 2}), Lines{"c: missing"});
}

TEST_F(StoreTest, PrunesOnlyDeadCheckpointsAndIgnoresAnOlderKeep) {
  const Chunk dead("a", 1), live("b", 2), under_way("c", 5), archive("d", 1, ChunkName::Kind::archive);
  for (const Chunk* chunk : {&dead, &live, &under_way, &archive}) files[chunk->file_name()] = chunk->file();
  start();
  receive("leader", ChunkAssignment{.version = LogIndex{9}, .dead_before = LogIndex{5}, .live = {LogIndex{2}}});
  receive("deposed", ChunkAssignment{.version = LogIndex{8}, .dead_before = LogIndex{8}});
  wait(1s);
  EXPECT_THAT(files, testing::UnorderedElementsAre(testing::Key(live.file_name()), testing::Key(under_way.file_name()),
                                                   testing::Key(archive.file_name())));
}

TEST_F(StoreTest, DoesNotWriteTheQueuedChunksOfADeadCheckpoint) {
  start();
  for (u64 entry = 1; entry <= 20; ++entry) receive("w", Chunk("a", entry).whole());
  receive("leader", ChunkAssignment{.version = LogIndex{30}, .dead_before = LogIndex{20}});
  EXPECT_THAT(work_disk(), testing::Contains("w: synced 1").Times(5)) << "four had begun, and the last is alive";
}

TEST_F(StoreTest, SpendsNoTimeOfTheDiskOnDeadChunksThatItNeverWrote) {
  start();
  for (u64 entry = 1; entry <= 200; ++entry) receive("w", Chunk("a", entry).whole());
  receive("leader", ChunkAssignment{.version = LogIndex{300}, .dead_before = LogIndex{200}});
  wait(1s);
  EXPECT_EQ(removals, 4u) << "only four had begun";
  EXPECT_THAT(files, testing::ElementsAre(testing::Key(Chunk("a", 200).file_name())));
}

TEST_F(StoreTest, FetchesWhatItLacksOnceNoUploadCanBeComing) {
  Chunk chunk("0123456789");
  chunk.ref.stores.pop_back();
  start();
  receive("leader", ChunkAssignment{.version = LogIndex{9}, .chunks = {chunk.ref}, .stores = kStores});
  EXPECT_EQ(wait(1s), Lines{});
  EXPECT_EQ(heartbeat->missing_chunks, 1u);
  EXPECT_EQ(wait(1500ms), Lines{"s1: request 0+10"});
  receive("s1", chunk.whole());
  wait(1s);
  EXPECT_EQ(heartbeat->missing_chunks, 0u);

  files[chunk.file_name()] = chunk.file().slice(0, 55);
  EXPECT_THAT(wait(40s), testing::Contains("s1: request 0+10")) << "a scrub finds rot that nobody reads";
}

TEST_F(StoreTest, FindsRotAmongManySmallFilesWithinAMinute) {
  ChunkAssignment assignment{.version = LogIndex{999}, .stores = kStores};
  for (u64 entry = 1; entry <= 500; ++entry) {
    const Chunk chunk("0123456789", entry);
    files[chunk.file_name()] = chunk.file();
    assignment.chunks.push_back(chunk.ref);
  }
  start();
  receive("leader", assignment);
  wait(1s);
  ASSERT_EQ(heartbeat->missing_chunks, 0u);
  for (u64 entry = 1; entry <= 500; ++entry) files[Chunk("0123456789", entry).file_name()] = Bytes::copy_of("rot");
  wait(60s);
  EXPECT_EQ(heartbeat->missing_chunks, 500u);
}

TEST_F(StoreTest, AWitnessThatRotsOrVanishesIsWrittenAgainThoughTheLogStandsStill) {
  const std::string name(kWitnessFile);
  const Bytes sound = files[name] = witness_file({LogIndex{5}, 55});
  start();
  work_disk();
  files[name] = Bytes::copy_of("rot");
  wait(31s);
  EXPECT_EQ(files[name].text(), sound.text());
  files.clear();
  wait(31s);
  EXPECT_EQ(files[name].text(), sound.text());
}

TEST_F(StoreTest, AWitnessThatCannotBeReadIsNotEmpty) {
  files[std::string(kWitnessFile)] = witness_file({LogIndex{5}, 55});
  witness_read_error = "input/output error";
  start();
  wait(10s);
  EXPECT_FALSE(heartbeat);
  witness_read_error.clear();
  wait(2s);
  ASSERT_TRUE(heartbeat);
  EXPECT_EQ(heartbeat->witnessed, (LogPosition{LogIndex{5}, 55}));
}

TEST_F(StoreTest, ChangesNothingUntilALeaderOfItsRunHasCheckedThisVeryProcess) {
  const Provenance own{RunId{1}}, other{RunId{2}};
  const Chunk chunk("a", 1);
  files = {{chunk.file_name(), chunk.file()}, {std::string(kWitnessFile), witness_file({LogIndex{5}, 55}, own)}};
  start();
  work_disk();
  const auto keeps_its_files = [&](Provenance provenance, Incarnation checked) {
    receive("leader", Witness{{LogIndex{9}, 99}, true, provenance, checked});
    receive("leader", ChunkAssignment{.version = LogIndex{9}, .dead_before = LogIndex{9}, .run = provenance.run});
    wait(1s);
    EXPECT_EQ(heartbeat->witnessed.index == LogIndex{5}, files.contains(chunk.file_name()));
    return files.contains(chunk.file_name());
  };
  EXPECT_TRUE(keeps_its_files(own, Incarnation{2}));
  EXPECT_TRUE(keeps_its_files(other, Incarnation{1}));
  EXPECT_FALSE(keeps_its_files(own, Incarnation{1}));
}

TEST_F(StoreTest, IsCurrentOnlyOnceItHasSyncedWhatAProvenLeaderSent) {
  start();
  receive("deposed", Witness{.position = {LogIndex{6}, 66}, .store = Incarnation{1}});
  wait(1s);
  EXPECT_FALSE(heartbeat->is_current);
  write_error = "no space left on device";
  receive("leader", Witness{.position = {LogIndex{7}, 77}, .store = Incarnation{1}, .is_current = true});
  wait(1s);
  EXPECT_FALSE(heartbeat->is_current);
  write_error.clear();
  wait(1s);
  EXPECT_TRUE(heartbeat->is_current);
}

TEST_F(StoreTest, DoesNotFetchAChunkWhileOthersOfItsCheckpointAreStillArriving) {
  Chunk listed("0123456789");
  listed.ref.stores.pop_back();
  start();
  receive("leader", ChunkAssignment{.version = LogIndex{9}, .chunks = {listed.ref}, .stores = kStores});
  for (Chunk other("abc"); other.ref.name.part < 5;) {
    ++other.ref.name.part;
    receive("worker", other.whole());
    ASSERT_THAT(wait(1s), testing::Not(testing::Contains("s1: request 0+10")));
  }
  EXPECT_THAT(wait(2s), testing::Contains("s1: request 0+10"));
}

TEST_F(StoreTest, FetchesTheListedChunksOfAWriterWhoseUploadCrawls) {
  Chunk arriving("0123456789");
  arriving.ref.stores.pop_back();
  Chunk queued("abc");
  queued.ref.stores.pop_back();
  ++queued.ref.name.part;
  start();
  receive("leader", ChunkAssignment{.version = LogIndex{9}, .chunks = {arriving.ref, queued.ref}, .stores = kStores});
  Lines lines;
  for (u64 second = 0; second < 6; ++second) {
    ASSERT_EQ(lines, Lines{});
    receive("worker", arriving.part(second, second + 1));
    lines = wait(1s);
  }
  EXPECT_EQ(lines, Lines{"s1: request 6+4"});
  EXPECT_EQ(receive("s1", arriving.part(6, 10)), Lines{"s1: request 0+3"});
}

TEST_F(StoreTest, CountsTheTimeForWhichAnUploadCrawledBeforeItsChunkWasListed) {
  Chunk arriving("0123456789");
  arriving.ref.stores.pop_back();
  start();
  for (u64 second = 0; second < 6; ++second) {
    receive("worker", arriving.part(second, second + 1));
    wait(1s);
  }
  EXPECT_EQ(receive("leader", ChunkAssignment{.version = LogIndex{9}, .chunks = {arriving.ref}, .stores = kStores}),
            Lines{"s1: request 6+4"});
}

TEST_F(StoreTest, BeatsOnlyWithWhatItHasWitnessedOnDisk) {
  files[std::string(kWitnessFile)] = witness_file({LogIndex{5}, 55});
  start();
  EXPECT_FALSE(heartbeat);
  work_disk();
  EXPECT_EQ(heartbeat->witnessed, (LogPosition{LogIndex{5}, 55}));

  receive("leader", Witness{{LogIndex{7}, 77}, true, {}, Incarnation{1}});
  receive("deposed", Witness{{LogIndex{6}, 66}, true, {}, Incarnation{1}});
  EXPECT_EQ(heartbeat->witnessed.index, LogIndex{5});
  work_disk();
  EXPECT_EQ(heartbeat->witnessed, (LogPosition{LogIndex{7}, 77}));
  EXPECT_EQ(parse_witness_file(files.at(std::string(kWitnessFile)).span()), heartbeat->witnessed);
}

/// With a leader whose input log grows.
class KeptInputs : public StoreTest {
 protected:
  void log(const std::string& text) {
    call.position.index = successor(call.position.index);
    call.essentials.inputs = extend_chain(pieces, call.essentials.inputs, text);
    receive("leader", call);
  }

  void answer_once() {
    for (const PieceRequest& request : std::exchange(asked, {}))
      receive("leader", PieceReply{request.hash, 0, pieces.at(request.hash)});
    work_disk();
  }

  void answer_all() {
    work_disk();
    while (!asked.empty()) answer_once();
    wait(1s);
  }

  std::optional<std::string> text_on_disk() const {
    Pieces sound;
    for (const auto& [name, bytes] : files)
      if (const auto hash = parse_piece_file_name(name); hash && is_piece(*hash, bytes)) sound[*hash] = bytes;
    return text_of_chain(sound, essentials_in_witness_file(files.at(std::string(kWitnessFile)).span()).inputs);
  }

  const std::string large = std::string(3 * kPieceBytes, 'x');
  Pieces pieces;
  Witness call{.urgent = true, .store = Incarnation{1}};
};

TEST_F(KeptInputs, AreOnTheDiskBeforeTheyAreWitnessedAndLeaveNoLitter) {
  start();
  log(large);
  wait(1s);
  EXPECT_EQ(heartbeat->witnessed, LogPosition{});
  answer_all();
  log("more");
  answer_all();
  EXPECT_EQ(heartbeat->witnessed, call.position);
  EXPECT_EQ(text_on_disk(), large + "more");
  EXPECT_EQ(files.size(), 1 + chain_of(pieces, call.essentials.inputs).size());
}

TEST_F(KeptInputs, ReachAWitnessThatKeptNoneThoughTheLogStandsStill) {
  files[std::string(kWitnessFile)] = witness_file({LogIndex{1}, 0});
  start();
  work_disk();
  EXPECT_TRUE(heartbeat->lacks_essentials);
  log(large);
  answer_all();
  EXPECT_FALSE(heartbeat->lacks_essentials);
  EXPECT_EQ(text_on_disk(), large);
}

TEST_F(KeptInputs, AreMendedFromMemoryAndAfterARestartFromTheLeader) {
  start();
  log(large);
  answer_all();
  const std::string first = piece_file_name(chain_of(pieces, call.essentials.inputs).back());
  files.at(first) = Bytes::copy_of("rotten to the core");
  wait(40s);
  EXPECT_EQ(text_on_disk(), large);

  files.at(first) = Bytes::copy_of("rotten to the core");
  start();
  wait(1s);
  EXPECT_TRUE(heartbeat->lacks_essentials);
  receive("leader", call);
  answer_all();
  EXPECT_FALSE(heartbeat->lacks_essentials);
  EXPECT_EQ(text_on_disk(), large);
}

TEST_F(KeptInputs, AreWitnessedThoughMoreComeFasterThanTheyAreFetched) {
  start();
  for (int round = 0; round < 8; ++round) {
    log(large);
    answer_once();
  }
  EXPECT_NE(heartbeat->witnessed, LogPosition{});
}

TEST_F(KeptInputs, AreAskedForEverMoreRarelyOnASlowLink) {
  start();
  log(large);
  for (Duration waited{}; waited < 20s; waited += kHeartbeatInterval) {
    wait(kHeartbeatInterval);
    receive("leader", call);
  }
  EXPECT_THAT(asked.size(), testing::AllOf(testing::Ge(2), testing::Le(6)));
}

TEST_F(KeptInputs, ThatDiedWithTheirLeaderDoNotHoldUpTheNext) {
  start();
  call.position.index = LogIndex{5};
  log("lost by etcd");
  wait(1s);
  asked.clear();
  pieces.clear();
  call.position = {};
  call.essentials = {};
  log("another");
  answer_all();
  EXPECT_EQ(heartbeat->witnessed, call.position);
  EXPECT_EQ(text_on_disk(), "another");
}

}  // namespace
}  // namespace tickgrid::store_test
