#include "results/export/output.hpp"

#include "fixture.hpp"

namespace tp::testing {
namespace {

namespace fs = std::filesystem;

class Output : public WithStore {
 protected:
  Result<> write(const std::string& name) { return write_new_file(out / name, {bytes_of("x")}); }

  fs::path out = folder / "out";
};

TEST_F(Output, OnlyOneOfTwoWritersGetsAFolder) {
  const Result<> first = fill_new_folder(out, [&] {
    EXPECT_EQ(code_of(fill_new_folder(out, [&] { return write("second"); })), Code::kInvalid);
    return write("first");
  });
  EXPECT_TRUE(first);
  EXPECT_EQ(std::vector<fs::path>(fs::directory_iterator(out), {}), std::vector{out / "first"});
}

TEST_F(Output, AWriterWhoseFolderWasReplacedNeitherSucceedsNorRemovesTheNewOne) {
  for (const bool fails : {false, true}) {
    const Result<> first = fill_new_folder(out, [&]() -> Result<> {
      fs::remove_all(out);
      EXPECT_TRUE(fill_new_folder(out, [&] { return write("second"); }));
      return write(fails ? "second" : "first");
    });
    EXPECT_EQ(code_of(first), Code::kUnavailable);
    EXPECT_TRUE(fs::exists(out / "second"));
    fs::remove_all(out);
  }
}

}  // namespace
}  // namespace tp::testing
