#include "etcd/exit.hpp"

#include <gtest/gtest.h>

namespace tickgrid::runtime {
namespace {

TEST(EtcdExit, OnlyAFailureOnItsDataIsBlamedOnIt) {
  EXPECT_TRUE(etcd::blames_its_data(R"({"level":"warn","error":"address already in use"}
{"level":"panic","msg":"failed to open database","error":"invalid database"})"));
  EXPECT_TRUE(etcd::blames_its_data("panic: tocommit(90) is out of range [lastIndex(40)]\n\ngoroutine 1"));

  EXPECT_FALSE(etcd::blames_its_data(""));
  EXPECT_FALSE(etcd::blames_its_data("SIGQUIT: quit\nPC=0x46d321 m=0 sigcode=0"));
  EXPECT_FALSE(etcd::blames_its_data("fatal error: runtime: out of memory"));
  EXPECT_FALSE(
      etcd::blames_its_data(R"({"level":"fatal","msg":"discovery failed","error":"bind: address already in use"})"));
  EXPECT_FALSE(etcd::blames_its_data(R"({"level":"panic","error":"no space left on device"}
panic: failed to open database)"));
}

TEST(EtcdExit, AFailureToListenIsNeverBlamedOnItsData) {
  EXPECT_FALSE(
      etcd::blames_its_data(R"({"level":"fatal","error":"listen tcp [fe80::1]:2380: bind: invalid argument"})"));
  EXPECT_FALSE(etcd::blames_its_data(R"({"level":"fatal","error":"remove peer-0:0: directory not empty"})"));
  EXPECT_FALSE(
      etcd::blames_its_data(R"({"level":"fatal","msg":"listener failed","error":"open key.pem: no such file"})"));
}

}  // namespace
}  // namespace tickgrid::runtime
