#include "common/pool/pool_file.hpp"

#include <fstream>

#include "net/real_loop.hpp"

namespace tp {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

class PoolFileTest : public testing::Test {
 protected:
  Result<PoolFile> read(const std::string& text) {
    std::ofstream(file) << text;
    return read_pool_file(folder.path);
  }
  std::string complaint(const std::string& text) {
    const Result<PoolFile> pool = read(text);
    return pool ? "accepted" : pool.error().message;
  }

  ScratchFolder folder;
  fs::path file = folder.path / "pool.toml";
  std::string key = "key = '" + std::string(64, 'a') + "'\n";
  std::string plain = key + "store = 'results'\nseeds = ['host-a:7400', '[::1]:7401']\n";
};

TEST_F(PoolFileTest, RelativePathsResolveAgainstTheFile) {
  const Result<PoolFile> pool = read(plain + "[etcd]\nendpoints = ['https://e:1']\nca_file = 'tls/ca.pem'\n");
  ASSERT_TRUE(pool);
  EXPECT_EQ(pool->store, folder.path / "results");
  EXPECT_EQ(pool->etcd_ca_file, folder.path / "tls/ca.pem");
  EXPECT_EQ(pool->etcd_key_file, "");
  EXPECT_THAT(pool->seeds, ElementsAre("host-a:7400", "[::1]:7401"));
}

TEST_F(PoolFileTest, AUrlIsNotAPath) {
  EXPECT_EQ(read(key + "seeds = ['a:1']\nstore = 's3://b/p?endpoint=http://h'").value().store,
            "s3://b/p?endpoint=http://h");
}

TEST_F(PoolFileTest, ReadsWhatAWindowsEditorSaves) {
  const Result<PoolFile> pool =
      read("\xEF\xBB\xBF# note\r\nseeds = [ 'a:1', ]\r\n\r\nstore = '/s'\r\n" + key);
  ASSERT_TRUE(pool);
  EXPECT_EQ(pool->store, "/s");
}

TEST_F(PoolFileTest, ErrorsNameTheFileAndTheCause) {
  EXPECT_EQ(read_pool_file(folder.path).error().code, Code::kNotFound);
  EXPECT_THAT(complaint(plain + "sead = 1"),
              AllOf(HasSubstr(file), HasSubstr("line 4: unknown setting \"sead\"")));
  EXPECT_THAT(complaint(plain + "oops"), HasSubstr("line 4"));
  EXPECT_THAT(complaint(plain + "user = 7"), HasSubstr("\"user\" must be text"));
  EXPECT_THAT(complaint(plain + "etcd = 'x'"), HasSubstr("[etcd]"));
  EXPECT_THAT(complaint(key + "store = 's'\nseeds = 'a:1'"), HasSubstr("must be a list"));
  EXPECT_THAT(complaint(key + "store = 's'\nseeds = []"), HasSubstr("at least one"));
  EXPECT_THAT(complaint(key + "seeds = ['a:1']"), HasSubstr("\"store\" is missing"));
  EXPECT_THAT(complaint(plain + std::string(2 << 20, '\n')), HasSubstr("larger than"));
}

TEST_F(PoolFileTest, AMistypedKeyIsNotEchoed) {
  EXPECT_THAT(complaint("store = 's'\nseeds = ['a:1']\nkey = 'abcdef12'"),
              AllOf(HasSubstr("64 hexadecimal digits"), Not(HasSubstr("abcdef12"))));
}

TEST_F(PoolFileTest, AnAddressNeedsAHostAndAPort) {
  for (const char* bad : {"node", "node:", ":1", "node:0", "node:65536", "node:1x", "a:1,b:2", "http://a:1"})
    EXPECT_FALSE(check_address(bad)) << bad;
  EXPECT_TRUE(check_address("node:65535"));
}

TEST_F(PoolFileTest, WhatIsWrittenIsPrivateAndReadsBack) {
  const PoolFile pool{
      {"a:1"}, {"al\"ice", random_key()}, "/a \"b\"\n\\é", {"https://e:1"}, "/p/", "/ca", "/c", "/k"};
  ASSERT_TRUE(write_pool_file(file, pool));
  ASSERT_TRUE(replace_seeds(folder.path, {"b:2", "c:3"}));
  EXPECT_EQ(fs::status(file).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  const PoolFile back = read_pool_file(file).value();
  EXPECT_THAT(back.seeds, ElementsAre("b:2", "c:3"));
  EXPECT_EQ(back.credentials.user, pool.credentials.user);
  EXPECT_EQ(back.credentials.key, pool.credentials.key);
  EXPECT_EQ(back.store, pool.store);
  EXPECT_EQ(back.etcd_prefix, "/p/");
  EXPECT_EQ(back.etcd_key_file, "/k");
}

}  // namespace
}  // namespace tp
