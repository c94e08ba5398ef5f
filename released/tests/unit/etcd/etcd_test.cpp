// Against real members of etcd.
#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>

#include <boost/algorithm/string/split.hpp>
#include <csignal>
#include <fstream>
#include <protozero/pbf_writer.hpp>

#include "etcd/disk.hpp"
#include "etcd/majority.hpp"
#include "etcd/member_status.hpp"
#include "etcd/scrubber.hpp"
#include "etcd/term_history.hpp"
#include "etcd/wal.hpp"
#include "net/sockets.hpp"
#include "protocol/log/etcd_quorum.hpp"
#include "unit/host/harness.hpp"

namespace tickgrid::etcd {
namespace {

using Outcome = protocol::TransactionResult::Outcome;

bool eventually(auto holds) {
  for (const Instant deadline = net::clock_now() + kTestTimeout; net::clock_now() < deadline;
       std::this_thread::sleep_for(20ms)) {
    if (holds()) return true;
  }
  return false;
}

bool eventually_claims(const EtcdOptions& options, const std::string& value) {
  return eventually([&] {
    try {
      return EtcdAdmin(options, kTestTimeout).claim(value);
    } catch (const EtcdError&) {
      return false;
    }
  });
}

/// A change that has timed out may be made all the same, and etcd then refuses every repeat.
bool eventually_changes(auto change, auto is_made) {
  bool has_timed_out = false;
  return eventually([&] {
    try {
      change();
      return true;
    } catch (const EtcdError& error) {
      const std::string_view text = error.what();
      has_timed_out |= text.find("timed out") != text.npos || text.find("deadline exceeded") != text.npos;
      return has_timed_out && is_made();
    }
  });
}

class EtcdCluster {
 public:
  explicit EtcdCluster(std::size_t size, bool tls = false) : scheme_(tls ? "https" : "http") {
    if (tls) options_.credentials = folder_.add_credentials();
    for (std::size_t i = 0; i < size; ++i) plan_member();
    for (std::size_t i = 0; i < size; ++i) start(i, "new");
    EXPECT_TRUE(eventually([this] { return EtcdAdmin(options_).healthy(); }));
  }

  ~EtcdCluster() {
    for (const pid_t process : processes_) {
      ::kill(process, SIGKILL);
      ::waitpid(process, nullptr, 0);
    }
  }

  const EtcdOptions& options() const { return options_; }
  Path data_dir(std::size_t member) const { return folder_.path() / fmt::format("m{}", member); }
  void signal(std::size_t member, int number) { ::kill(processes_.at(member), number); }

  /// Returns its peer URL.
  std::string plan_member() {
    options_.endpoints.push_back(free_address());
    return peer_urls_.emplace_back(fmt::format("{}://{}", scheme_, free_address()));
  }

  void start(std::size_t member, std::string_view state) {
    std::string command = fmt::format(
        "etcd --name=m{0} --data-dir={1}/m{0} --listen-client-urls={2}://{3} --advertise-client-urls={2}://{3} "
        "--listen-peer-urls={4} --initial-advertise-peer-urls={4} --initial-cluster-state={5} --logger=zap "
        "--log-level=fatal --heartbeat-interval=50 --election-timeout=300 --initial-cluster=",
        member, folder_.path().string(), scheme_, options_.endpoints.at(member), peer_urls_.at(member), state);
    for (std::size_t i = 0; i < peer_urls_.size(); ++i) command += fmt::format("m{}={},", i, peer_urls_[i]);
    command.pop_back();
    for (const char* side : {"", "peer-"}) {
      if (const auto& tls = options_.credentials) {
        command += fmt::format(" --{0}client-cert-auth --{0}trusted-ca-file={1} --{0}cert-file={2} --{0}key-file={3}",
                               side, tls->authority.string(), tls->certificate.string(), tls->key.string());
      }
    }
    std::vector<std::string> words;
    boost::split(words, command, [](char c) { return c == ' '; });
    std::vector<char*> arguments(words.size() + 1);
    std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
    pid_t process = 0;
    ensure(::posix_spawnp(&process, "etcd", nullptr, nullptr, arguments.data(), environ) == 0, "etcd is not installed");
    processes_.push_back(process);
  }

 private:
  TemporaryFolder folder_;
  std::string scheme_;
  EtcdOptions options_;
  std::vector<std::string> peer_urls_;
  std::vector<pid_t> processes_;
};

protocol::TransactionResult transact_once(TestHost& client, const protocol::Transaction& transaction) {
  client.act([=](protocol::Effects& effects) { effects.transactions.push_back(transaction); });
  return client.next<protocol::TransactionResult>();
}

/// As a coordinator would. On a loaded machine even a first try may be refused, by its own repeat.
protocol::TransactionResult transact(TestHost& client, const protocol::Transaction& transaction) {
  protocol::TransactionResult result;
  EXPECT_TRUE(eventually([&] { return (result = transact_once(client, transaction)).outcome != Outcome::unknown; }));
  return result;
}

/// Through a quorum of the members, as a coordinator makes each try.
protocol::TransactionResult transact_once(TestHost& client, protocol::EtcdQuorum& quorum, protocol::Effects& effects,
                                          const protocol::Transaction& transaction) {
  for (quorum.submit(net::clock_now(), transaction);; std::this_thread::sleep_for(1ms)) {
    client.act([requests = std::exchange(effects.transactions, {})](protocol::Effects& hosts) {
      hosts.transactions.insert(hosts.transactions.end(), requests.begin(), requests.end());
    });
    auto result = client.has_events() ? quorum.handle(client.next<protocol::TransactionResult>())
                                      : quorum.advance(net::clock_now());
    if (result) return *result;
  }
}

TEST(Etcd, ATransactionAppliesOnlyOnTheExpectedHead) {
  const EtcdCluster etcd(1);
  TestHost client({.etcd = etcd.options()});
  const std::string binary(patterned(1000).text());

  auto result = transact(client, {.id = 5, .read_all = true});
  EXPECT_EQ(result.id, 5);
  EXPECT_EQ(result.outcome, Outcome::applied);
  EXPECT_EQ(result.head, std::nullopt);
  EXPECT_TRUE(result.contents.empty());

  EXPECT_EQ(transact(client, {.puts = {{"head", "a"}, {"log/1", "1"}, {"log/2", ""}, {"log/3", binary}}}).head, "a");
  for (const std::optional<std::string>& wrong : {std::optional<std::string>(), {""}, {"b"}}) {
    result = transact(client, {.expected_head = wrong, .puts = {{"head", "x"}}, .delete_ranges = {{"log/", "log0"}}});
    EXPECT_EQ(result.outcome, Outcome::refused);
    EXPECT_EQ(result.head, "a");
  }
  result = transact(client, {0, "a", {{"head", "bb"}}, {{"log/", "log/2"}}, true});
  EXPECT_EQ(result.contents, (std::map<std::string, std::string>{{"head", "bb"}, {"log/2", ""}, {"log/3", binary}}));

  EtcdOptions elsewhere = etcd.options();
  elsewhere.prefix = "/another/";
  TestHost neighbour({.etcd = elsewhere});
  EXPECT_TRUE(transact(neighbour, {.read_all = true}).contents.empty());
}

TEST(Etcd, ReadsOnlyTheEntriesAfterAGivenOne) {
  const EtcdCluster etcd(1);
  TestHost client({.etcd = etcd.options()});
  const auto key = [](u64 entry) { return protocol::key_prefix("log", protocol::LogIndex{entry}) + "0000"; };
  transact(client, {.puts = {{"head", "a"}, {key(1), "1"}, {key(2), "2"}}});
  for (const char* expected : {"a", protocol::kNoSuchHead}) {
    const protocol::TransactionResult result =
        transact(client, {.expected_head = expected, .read_after = protocol::LogIndex{1}});
    EXPECT_EQ(result.head, "a");
    EXPECT_EQ(result.contents, (std::map<std::string, std::string>{{key(2), "2"}}));
  }
}

TEST(Etcd, ReadsBackMoreThanOneRequestCouldHold) {
  const EtcdCluster etcd(1);
  TestHost client({.etcd = etcd.options()});
  const std::string value(patterned(MiB).text());
  std::optional<std::string> head;
  for (int i = 0; i < 10; ++i) {
    head = transact(client, {0, head, {{"head", std::to_string(i)}, {std::to_string(i), value}}}).head;
  }
  const protocol::TransactionResult result = transact(client, {.read_all = true});
  EXPECT_EQ(result.contents.size(), 11);
  EXPECT_TRUE(result.contents.at("9") == value);
}

TEST(Etcd, AReadMayLeaveOutEarlierAndLaterKeysButNotTheHead) {
  const EtcdCluster etcd(1);
  TestHost client({.etcd = etcd.options()});
  const auto key = [](u64 entry) { return protocol::key_prefix("log", protocol::LogIndex{entry}) + "0000"; };
  transact(client, {.puts = {{"base/1", "b"}, {"head", "a"}, {key(1), "1"}, {key(2), "2"}, {key(3), "3"}}});
  for (const std::string expected : {"wrong", "a"}) {
    const auto result = transact(
        client,
        {.expected_head = expected, .read_after = protocol::LogIndex{1}, .read_through = protocol::LogIndex{2}});
    EXPECT_EQ(result.head, "a");
    EXPECT_EQ(result.contents, (std::map<std::string, std::string>{{key(2), "2"}}));
  }
}

TEST(Etcd, AnAnswerThatIsStillArrivingIsWaitedFor) {
  asio::io_context context;
  net::Tcp::acceptor member(context, {asio::ip::address_v4::loopback(), 0});
  TestHost client({.etcd = EtcdOptions{.endpoints = {fmt::format("127.0.0.1:{}", member.local_endpoint().port())}}});
  const protocol::Transaction poll{.expected_head = ""};
  client.act([&](protocol::Effects& effects) { effects.transactions.push_back(poll); });

  net::Tcp::socket socket = member.accept();
  const std::string body = R"({"header":{},"responses":[{"response_range":{}}]})";
  const std::string answer = fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n ", body.size() + 1);
  net::ErrorCode ignored;
  socket.write_some(asio::buffer(answer), ignored);
  for (const char& letter : body) {
    std::this_thread::sleep_for(poll.timeout() * 3 / 2 / body.size());
    socket.write_some(asio::buffer(&letter, 1), ignored);
  }
  EXPECT_EQ(client.next<protocol::TransactionResult>().outcome, Outcome::refused);
}

TEST(Etcd, CarriesOnWithoutAnyOneMemberAndKnowsNothingWithoutAQuorum) {
  EtcdCluster etcd(3);
  TestHost client({.etcd = etcd.options()});
  protocol::Effects effects;
  protocol::EtcdQuorum quorum(etcd.options().endpoints, effects);
  std::optional<std::string> head;
  for (std::size_t member = 0; member < 3; ++member) {
    etcd.signal(member, SIGSTOP);
    const std::string next = protocol::encode_head({.writes = member + 1});
    protocol::TransactionResult result;
    EXPECT_TRUE(eventually([&] {
      return (result = transact_once(client, quorum, effects, {0, head, {{"head", next}}})).outcome != Outcome::unknown;
    }));
    head = result.head;
    EXPECT_EQ(head, next);
    etcd.signal(member, SIGCONT);
  }
  etcd.signal(0, SIGKILL);
  etcd.signal(1, SIGKILL);
  EXPECT_EQ(transact_once(client, quorum, effects, {.expected_head = "not the head"}).outcome, Outcome::unknown);
  TestHost direct({.etcd = etcd.options()});
  EXPECT_EQ(transact_once(direct, {.expected_head = "not the head", .member = 2}).outcome, Outcome::unknown);
  EXPECT_FALSE(EtcdAdmin(etcd.options(), 200ms).healthy());
}

TEST(Etcd, TwoFoldersOfFiveAreNoMajorityHoweverOftenTheyAreGiven) {
  const EtcdCluster etcd(5);
  const auto are_most = [&](auto... members) { return are_most_members(std::vector{etcd.data_dir(members)...}); };
  ASSERT_TRUE(eventually([&] {
    return has_wal(etcd.data_dir(0)) && has_wal(etcd.data_dir(1)) && has_wal(etcd.data_dir(2)) && are_most(0, 1, 2);
  }));
  EXPECT_FALSE(are_most(0, 1));
  EXPECT_FALSE(are_most(0, 1, 1, 0));
}

TEST(Etcd, OnlyTheFirstClaimOfAKeyHoldsAndADamagedClaimHoldsForNobody) {
  const EtcdCluster etcd(1);
  const EtcdAdmin admin(etcd.options(), kTestTimeout);
  EXPECT_TRUE(admin.claim("node7"));
  EXPECT_FALSE(admin.claim("node6"));
  EXPECT_TRUE(admin.claim("node7"));

  TestHost client({.etcd = etcd.options()});
  std::string damaged = protocol::with_checksum("node7");
  damaged[4] ^= 1;
  transact(client, {0, protocol::with_checksum("node7"), {{"head", damaged}}});
  EXPECT_THROW(admin.claim("node6"), EtcdError);
}

/// Each member is a cluster by itself, so that their copies can differ.
TEST(Etcd, ADamagedClaimBearsOutOnlyItsOwnSoundCopyAndIsFoundByTheScrubber) {
  const EtcdCluster rotten(1);
  const EtcdCluster sound(1);
  const EtcdCluster keyless(1);
  EtcdOptions options = rotten.options();
  options.prefix = std::string(kMachinesPrefix) + "cluster/5/";
  TestHost client({.etcd = options});
  std::string damaged = protocol::with_checksum("node7");
  damaged[0] ^= 1;
  transact(client, {.puts = {{"head", damaged}}});

  const auto beside = [&](const EtcdCluster& other) {
    options.endpoints = {rotten.options().endpoints[0], other.options().endpoints[0], "down"};
    return options;
  };
  ASSERT_TRUE(eventually_claims(beside(sound), "node7"));
  EXPECT_FALSE(EtcdAdmin(beside(sound), kTestTimeout).claim("node6"));
  EXPECT_THROW(EtcdAdmin(beside(keyless), kTestTimeout).claim("node6"), EtcdError);

  EtcdScrubber scrubber(rotten.options(), 0, EtcdDisk(rotten.data_dir(0)));
  std::optional<EtcdScrubber::Finding> finding;
  ASSERT_TRUE(eventually([&] { return (finding = scrubber.poll()).has_value(); }));
  EXPECT_EQ(finding.value().damage, "has a damaged copy of a machine's number");
  EXPECT_FALSE(finding.value().may_rejoin);
}

TEST(Etcd, TakesOurCertificatesAndNoOthers) {
  const EtcdCluster etcd(2, true);
  TestHost client({.etcd = etcd.options()});
  EXPECT_EQ(transact(client, {.puts = {{"head", "a"}}}).head, "a");

  const TemporaryFolder folder;
  EtcdOptions impostor = etcd.options();
  impostor.credentials = folder.add_credentials();
  EXPECT_FALSE(EtcdAdmin(impostor).healthy());
  impostor.credentials->authority = etcd.options().credentials->authority;
  EXPECT_FALSE(EtcdAdmin(impostor).healthy());
}

TEST(Etcd, AMemberJoinsAsALearner) {
  EtcdCluster etcd(1);
  const EtcdAdmin admin(etcd.options(), kTestTimeout);
  const std::string peer_url = etcd.plan_member();
  const std::vector<EtcdMember> members = admin.add_learner(peer_url);
  const auto learner = std::ranges::find_if(members, &EtcdMember::learner);
  ASSERT_NE(learner, members.end());
  EXPECT_EQ(learner->peer_urls, std::vector{peer_url});

  etcd.start(1, "existing");
  const auto all_vote = [&] { return std::ranges::none_of(admin.members(), &EtcdMember::learner); };
  EXPECT_TRUE(eventually_changes([&] { admin.promote(learner->id); }, all_vote));
  EXPECT_TRUE(all_vote());

  EXPECT_THROW(admin.remove(learner->id + 1), EtcdError);
  EXPECT_TRUE(eventually_changes([&] { admin.remove(learner->id); }, [&] { return admin.members().size() == 1; }));
  EXPECT_EQ(admin.members().size(), 1);
}

TEST(Etcd, AWriteAheadLogIsReadAcrossItsFiles) {
  const EtcdCluster cluster(1);
  EtcdOptions options = cluster.options();
  const auto files = [&] {
    const auto is_log = [](const auto& file) { return file.path().extension() == ".wal"; };
    return std::ranges::count_if(std::filesystem::directory_iterator(cluster.data_dir(0) / "member/wal"), is_log);
  };
  // A new file has no entry at first, so the last is in the file before. One more write puts an entry in the new one.
  for (u64 writes = 1, writes_in_two_files = 0; writes_in_two_files < 2; ++writes) {
    options.prefix = fmt::format("/{}/", writes);
    ASSERT_TRUE(eventually_claims(options, std::string(MiB, 'x')));
    if (files() < 2) continue;
    ++writes_in_two_files;
    EXPECT_TRUE(eventually([&] {
      const WalSummary metric = read_wal(cluster.data_dir(0));
      return metric.damage.empty() && metric.position.index > writes;
    }));
  }
}

/// The start of the log of a real member, which has taken a few writes of over a sector each.
class EtcdWal : public testing::Test {
 protected:
  void SetUp() override {
    const EtcdCluster cluster(1);
    EtcdOptions options = cluster.options();
    for (int write = 0; write < 3; ++write) {
      options.prefix = fmt::format("/{}/", write);
      ASSERT_TRUE(eventually_claims(options, std::string(700, 'x')));
    }
    const Path file = "member/wal/0000000000000000-0000000000000000.wal";
    std::ifstream(cluster.data_dir(0) / file).read(bytes_.data(), std::ssize(bytes_));
    used_ = bytes_.find_last_not_of('\0') + 1;
    copy_ = folder_.path() / file;
    std::filesystem::create_directories(copy_.parent_path());
    std::ofstream{copy_};
    whole_ = read(bytes_).position;
    ASSERT_GE(whole_.index, 5U);
  }

  WalSummary read(const std::string& contents) const {
    std::fstream(copy_).write(contents.data(), std::ssize(contents));
    std::filesystem::resize_file(copy_, contents.size());
    return read_wal(folder_.path());
  }

  TemporaryFolder folder_;
  Path copy_;
  std::string bytes_ = std::string(16 * KiB, '\0');
  std::size_t used_ = 0;
  RaftPosition whole_;
};

TEST_F(EtcdWal, NoFlippedBitChangesThePositionUnnoticed) {
  for (std::size_t bit = 0; bit < 8 * used_; ++bit) {
    std::string flipped = bytes_;
    flipped[bit / 8] = char(flipped[bit / 8] ^ 1 << bit % 8);
    const WalSummary metric = read(flipped);
    ASSERT_TRUE(!metric.damage.empty() || metric.position == whole_) << "bit " << bit;
  }
}

TEST_F(EtcdWal, AWriteThatWasCutShortIsNoDamage) {
  RaftPosition before;
  for (std::size_t written = 0; written < used_ + 512; written += 512) {
    const std::string start = bytes_.substr(0, written);
    const WalSummary padded = read(start + std::string(bytes_.size() - written, '\0'));
    EXPECT_EQ(padded.damage + read(start).damage, "") << written;
    EXPECT_GE(padded.position, before);
    before = padded.position;
  }
  EXPECT_EQ(before, whole_);
}

TEST_F(EtcdWal, AZeroedSectorBeforeALaterWriteIsDamage) {
  EXPECT_NE(read(std::string(bytes_).replace(0, 512, 512, '\0')).damage, "");
  EXPECT_NE(read(std::string(bytes_).replace(512, 512, 512, '\0')).damage, "");
}

TEST_F(EtcdWal, ASectorMissingFromTheLastWriteIsOnlyAGap) {
  // A power cut has left the last entry without the sector in which its value begins.
  const std::size_t sector = (bytes_.rfind(std::string(700, 'x')) + 100) / 512 * 512;
  const WalSummary reading = read(std::string(bytes_).replace(sector, 512, 512, '\0'));
  EXPECT_EQ(reading.damage, "");
  EXPECT_LT(reading.position, whole_);
}

/// Its fields are its kind, term, index and command.
RaftEntry entry_at(u64 term, u64 index, std::size_t command_bytes = 0) {
  const std::string head{0x08, 0, 0x10, char(term), 0x18, char(index), 0x22, char(command_bytes)};
  return {{term, index}, head + std::string(command_bytes, 'y')};
}

TEST_F(EtcdWal, AddedEntriesReplaceOnlyThoseThatDiffer) {
  const auto [term, index] = whole_;
  append_to_wal(folder_.path(),
                std::array{entry_at(term, index + 1, 1), entry_at(term, index + 2), entry_at(term, index + 3)});
  append_to_wal(folder_.path(), std::array{entry_at(term, index + 1, 2), entry_at(term + 5, index + 2)});
  const WalSummary log = read_wal(folder_.path());
  EXPECT_EQ(log.damage, "");
  EXPECT_EQ(log.position, (RaftPosition{term + 5, index + 2}));
  EXPECT_EQ(log.current_term, term + 5);
  EXPECT_LE(log.committed, whole_);
  ASSERT_EQ(log.tail.size(), log.position.index - log.committed.index);
  EXPECT_EQ(log.tail.end()[-2].data, entry_at(term, index + 1, 1).data);
}

TEST_F(EtcdWal, ALengthWordThatAPowerCutKeptFromItsSectorIsOnlyAGap) {
  const auto add = [&](u64 later_terms, std::size_t command_bytes) {
    const RaftPosition last = read_wal(folder_.path()).position;
    append_to_wal(folder_.path(), std::array{entry_at(last.term + later_terms, last.index + 1, command_bytes)});
  };
  const auto without_word_at = [&](u64 frame) {
    return read(os::read_required_file(copy_).replace(frame, 8, 8, '\0'));
  };
  // Entries are added until the next length word is the last of a sector.
  WalSummary before = read(bytes_);
  while (before.end.frame % 512 != 504) {
    ASSERT_LT(before.position.index, 120U);
    const u64 room = (1016 - before.end.frame % 512) % 512;
    add(0, room >= 32 && room <= 144 ? room - 28 : 64);
    before = read_wal(folder_.path());
  }
  add(0, 50);
  const std::string last_write = os::read_required_file(copy_);
  const WalSummary torn = without_word_at(before.end.frame);
  EXPECT_EQ(torn.damage, "");
  EXPECT_TRUE(torn.has_gap);
  EXPECT_EQ(torn.position, before.position);

  // The state ends that write, so it had been synced if anything follows.
  read(last_write);
  add(1, 50);
  EXPECT_NE(without_word_at(before.end.frame).damage, "");
}

TEST_F(EtcdWal, FollowingALogReadsWhatReadingItAfreshDoes) {
  WalSummary followed = read(bytes_.substr(0, used_ / 2));
  const WalSummary afresh = read(bytes_);
  follow_wal(folder_.path(), followed);
  EXPECT_EQ(followed.position, whole_);
  EXPECT_EQ(followed.committed, afresh.committed);
  EXPECT_EQ(followed.term_starts, afresh.term_starts);
  EXPECT_GE(afresh.committed.index + 1, whole_.index);
  EXPECT_NE(afresh.term_starts.back().mark, 0U);
  EXPECT_FALSE(afresh.has_gap);
}

TEST_F(EtcdWal, ShowsAForkAfterManyElections) {
  const WalSummary before = read_wal(folder_.path());
  std::vector<RaftEntry> elections;
  for (u64 later = 1; later <= 100; ++later) {
    RaftEntry& entry = elections.emplace_back(RaftEntry{{before.position.term + later, before.position.index + later}});
    protozero::pbf_writer fields(entry.data);
    fields.add_uint64(1, 0);
    fields.add_uint64(2, entry.position.term);
    fields.add_uint64(3, entry.position.index);
  }
  append_to_wal(folder_.path(), elections);
  const WalSummary after = read_wal(folder_.path());
  ASSERT_EQ(after.position, elections.back().position);
  const MemberStatus leader{.position = after.position, .term_starts = after.term_starts};
  EXPECT_FALSE(has_lost(leader, {.committed = before.position}));
  EXPECT_TRUE(has_lost(leader, {.committed = {before.position.term, before.position.index + 1}}));
}

/// An old quorum's log, which no longer reaches back to where another log differs from it.
class EtcdForkedWal : public EtcdWal {
 protected:
  /// The new term goes into a second file. The first is then deleted, as etcd would in time.
  void fork_and_purge() {
    const Path& folder = folder_.path();
    RaftEntry entry{{whole_.term + 1, whole_.index + 1}};
    protozero::pbf_writer fields(entry.data);
    fields.add_uint64(1, 0);
    fields.add_uint64(2, entry.position.term);
    fields.add_uint64(3, entry.position.index);
    os::update_file(copy_.parent_path() / "0000000000000001-0000000000000001.wal", "");
    append_to_wal(folder, std::span(&entry, 1));
    keep_term_starts(folder, read_wal(folder));
    std::filesystem::remove(copy_);
    ASSERT_EQ(read_wal(folder).term_starts.size(), 1U);
  }

  bool is_seen_to_lack(RaftPosition committed) const {
    const WalSummary log = EtcdDisk(folder_.path()).read_log();
    return has_lost({.position = log.position, .term_starts = log.term_starts}, {.committed = committed});
  }

  /// An entry that another log has in the place of one that was in the first file.
  RaftPosition rival() const { return {whole_.term - 1, whole_.index}; }
  Path history() const { return folder_.path() / "member" / "term-starts"; }
};

TEST_F(EtcdForkedWal, ShowsTheForkOnceItsOldFilesAreGone) {
  fork_and_purge();
  EXPECT_FALSE(is_seen_to_lack(whole_));
  EXPECT_TRUE(is_seen_to_lack(rival()));
}

TEST_F(EtcdForkedWal, ALogThatIsSetAsideStillShowsTheFork) {
  fork_and_purge();
  const EtcdDisk disk(folder_.path());
  MemberStatus other{.position = disk.read_log().position, .term_starts = disk.read_log().term_starts};
  for (TermStart& start : other.term_starts) ++start.mark;  // Its terms have the same numbers, and other commands.
  disk.set_data_aside();
  const WalSummary copy = EtcdDisk::read_log_of_copy(disk.copies().at(0));
  EXPECT_TRUE(has_lost(other, {.committed = copy.position, .term_starts = copy.term_starts}));
}

TEST_F(EtcdForkedWal, ADamagedHistoryAccusesNobody) {
  fork_and_purge();
  const std::string sound = os::read_required_file(history());
  for (std::size_t at = 0; at < sound.size(); ++at) {
    std::string damaged = sound;
    damaged[at] ^= 1;
    std::ofstream(history()) << damaged;
    EXPECT_FALSE(is_seen_to_lack(whole_)) << at;
  }
}

using KnownIssue = EtcdForkedWal;

/// A member that joined later has no history.
TEST_F(KnownIssue, ALogShowsAForkFromBeforeItsMemberJoined) {
  fork_and_purge();
  std::filesystem::remove(history());
  EXPECT_TRUE(is_seen_to_lack(rival())) << "the fork is not seen";
}

}  // namespace
}  // namespace tickgrid::etcd
