#include "cluster/cluster_file.hpp"

#include <gmock/gmock.h>

namespace tickgrid::cluster {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

ClusterFile example() {
  return {.name = "example",
          .base_port = 9000,
          .machines = {"a", "b", "fd00::1", "10.0.0.4"},
          .coordinators = {"b", "fd00::1"},
          .gateways = {"a"},
          .no_workers = {"a"},
          .zones = {{"east", {"a", "b"}}, {"west", {"fd00::1", "10.0.0.4"}}},
          .external_etcd = {"etcd.example:2379"},
          .external_etcd_credentials = "odd \"folder\"",
          .workers_per_machine = 7,
          .threads = 3,
          .worker_memory_bytes = 300 * MiB,
          .run = {.ticks = 12,
                  .replicas = 2,
                  .recovery = protocol::RecoveryMode::rebuild,
                  .tick_ms = 2.5,
                  .cutover = protocol::CutoverMode::pause,
                  .balance = false,
                  .use_all_workers = true}};
}

TEST(ClusterFile, ReadsWhatItWrites) {
  const ClusterFile read = ClusterFile::parse("/etc/tickgrid/cluster.toml", example().text());
  EXPECT_EQ(read.text(), example().text());
  EXPECT_EQ(read.run.arguments(), example().run.arguments());
  EXPECT_THAT(read.run.arguments(), testing::Contains("--use-all-workers"));
  EXPECT_THAT(read.run.arguments(), testing::Contains("--replicas=2"));
  EXPECT_THAT(read.run.arguments(), testing::Contains("--recovery=rebuild"));
  EXPECT_EQ(read.zone_of("fd00::1"), "west");
  EXPECT_THAT(read.addresses(read.coordinators, Port::coordinator), ElementsAre("b:9002", "[fd00::1]:9002"));
  EXPECT_EQ(read.etcd_credentials(), "/etc/tickgrid/odd \"folder\"");
}

TEST(ClusterFile, OneThatNamesNoRecoveryRollsBack) {
  std::string text = example().text();
  text.insert(text.find("recovery ="), "# ");
  EXPECT_EQ(ClusterFile::parse("cluster.toml", text).run.recovery, protocol::RecoveryMode::rollback);
}

TEST(ClusterFile, ItsOwnMachinesAreLastingUnlessItNamesOthers) {
  ClusterFile cluster = ClusterFile::parse("cluster.toml", example().text());
  EXPECT_TRUE(cluster.is_lasting("a"));
  EXPECT_FALSE(cluster.is_lasting("later"));
  cluster.lasting = {"b", "10.0.0.4", "later"};
  cluster = ClusterFile::parse("cluster.toml", cluster.text());
  EXPECT_FALSE(cluster.is_lasting("a"));
  EXPECT_TRUE(cluster.is_lasting("later"));
}

TEST(ClusterFile, NamesTheKeyOfAMistake) {
  const auto expect_refused = [](const std::string& good, const std::string& bad, const char* key) {
    std::string text = example().text();
    text.replace(text.find(good), good.size(), bad);
    EXPECT_THAT([&] { ClusterFile::parse("cluster.toml", text); },
                ThrowsMessage<UserError>(AllOf(HasSubstr("cluster.toml"), HasSubstr(key))));
  };
  expect_refused("gateways = [\"a\"]", "gateways = [\"z\"]", "machines.gateways[0]");
  expect_refused("no_store = []", "no_store = [\"a\", \"b\"]", "machines.all");
  expect_refused("etcd = []", "etcd = [\"a\"]", "machines.etcd");
  expect_refused("replicas = 2", "replicas = 3", "run.replicas");
  expect_refused(R"(machines = ["a", "b"])", R"(machines = ["b"])", "a is in no zone");
  expect_refused(R"(machines = ["fd00::1",)", R"(machines = ["b", "fd00::1",)", "b is also in zone east");
  expect_refused(R"(name = "west")", R"(name = "east")", "zones[1].name");
  expect_refused(R"(no_workers = ["a"])", R"(no_workers = ["a", "b"])", "at least two zones");
  expect_refused("# lasting = []", "lasting = [\"a\", \"b\"]", "machines.lasting");
  expect_refused("300MiB", "3MiB", "run.worker_memory");
  expect_refused("ticks = 12", "tics = 12", "run.tics");
  expect_refused("etcd.example:2379", "http://etcd.example:2379", "external_etcd.endpoints[0]");
}

TEST(Names, ExpandAsSlurmWritesThem) {
  EXPECT_THAT(expand_names({"head,n[08-10,3].fire", "10.0.0.[9-10]"}),
              ElementsAre("head", "n08.fire", "n09.fire", "n10.fire", "n3.fire", "10.0.0.9", "10.0.0.10"));
  EXPECT_THROW(expand_names({"n[0-999999999]"}), UserError);
}

TEST(WorkerMemory, HasUnitsAndALeast) {
  EXPECT_EQ(parse_worker_memory("256MiB"), 256 * MiB);
  EXPECT_EQ(parse_worker_memory("1.5 GiB"), 1536 * MiB);
  EXPECT_EQ(parse_worker_memory("100MB"), 100'000'000);
  for (const char* bad : {"", "MiB", "-1GiB", "nan", "inf", "1e30GiB", "256", "256 furlongs"}) {
    EXPECT_THROW(parse_worker_memory(bad), UserError) << bad;
  }
}

TEST(ClusterFile, TheFirstThreeLastingStoresKeepImportedPages) {
  ClusterFile cluster{.machines = {"head1", "head2", "head3", "a", "b", "c", "d"}};
  const auto keepers = [&] {
    Names names = cluster.machines;
    std::erase_if(names, [&](const std::string& name) { return !cluster.keeps_imported_pages(name); });
    return names;
  };
  cluster.no_store = {"head1", "head2", "head3"};
  EXPECT_THAT(keepers(), ElementsAre("a", "b", "c"));
  cluster.lasting = {"head1", "later", "b", "c", "d"};
  EXPECT_THAT(keepers(), ElementsAre("b", "c", "d"));
}

}  // namespace
}  // namespace tickgrid::cluster
