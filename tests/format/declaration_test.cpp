#include <cmath>

#include "common/format/layout.hpp"
#include "format/expect.hpp"
#include "format/samples.hpp"

namespace tp {
namespace {

using testing::ElementsAre;

template <class T>
testing::AssertionResult refused(const Result<T>& result, std::string_view words) {
  return fails_with(result, Code::kInvalid, words);
}

TEST(Declaration, MapsStepsAndBlocks) {
  const Declaration jet = sample_declaration();
  EXPECT_EQ(must(jet.index_of(25)), 3);
  EXPECT_EQ(jet.step_number(3), 25);
  EXPECT_EQ(must(jet.slot_of(2, must(jet.field_named("wall")), 1)), 3);
  EXPECT_EQ(jet.block_at(3).block, 1);
  EXPECT_THAT(jet.slots_in(1), ElementsAre(0, 1));
  EXPECT_THAT(jet.slots_in(2), ElementsAre(0, 1, 2, 3, 4));
  EXPECT_EQ(jet.step_bytes(), 4 * (64 + 24));
}

TEST(Declaration, NamesWhatWasNotDeclared) {
  const Declaration jet = sample_declaration();
  EXPECT_TRUE(refused(jet.index_of(12), "step 12 is not declared: steps start at 10 and have a stride of 5"));
  EXPECT_TRUE(refused(jet.index_of(INT64_MIN), "not declared"));
  EXPECT_TRUE(refused(jet.field_named("Rho\n"), R"("Rho\n" is not declared: the fields are 'rho', 'wall')"));
  EXPECT_TRUE(refused(jet.slot_of(1, 1, 0), "'wall' is not due in step 15"));
  EXPECT_TRUE(refused(jet.slot_of(0, 0, 2), "blocks 0 to 1"));
  EXPECT_TRUE(refused(jet.slot_of(0, 0, -1), "block -1"));
  EXPECT_TRUE(refused(jet.slot_of(0, 0, int64_t{1} << 32), "not declared"));
  EXPECT_TRUE(refused(jet.slot_of(0, 2, 0), "not declared"));
  EXPECT_TRUE(refused(jet.check_block(0, 5, {}), "not declared"));
}

TEST(Declaration, StepNumbersNeverOverflow) {
  Declaration jet = sample_declaration();
  jet.first_step = INT64_MIN;
  jet.step_stride = INT64_MAX;
  EXPECT_EQ(must(jet.index_of(INT64_MAX - 1)), 2);
  EXPECT_EQ(jet.step_number(2), INT64_MAX - 1);
  EXPECT_TRUE(refused(jet.check_block(3, 0, {}), "past the last step"));
  jet.step_stride = 1;
  EXPECT_TRUE(refused(jet.index_of(0), "limit"));
}

TEST(Declaration, ChecksBoxes) {
  Declaration jet = sample_declaration();
  EXPECT_TRUE(jet.check_block(0, 0, {{4, 4, 4}, {0, 0, 0}}));
  EXPECT_TRUE(refused(jet.check_block(0, 0, {{5, 0, 0}, {0, 0, 0}}), "outside"));
  EXPECT_TRUE(refused(jet.check_block(0, 0, {{2, 0, 0}, {UINT64_MAX, 1, 1}}), "outside"));
  EXPECT_TRUE(refused(
      jet.check_block(0, 3, {{0, 3, 0}, {1, 2, 6}}),
      "block 1 of field 'wall' (start (3, 0), shape (2, 6)) lies outside the domain, whose shape is (4, 6)"));
  EXPECT_TRUE(refused(jet.check_block(0, 3, {{0, 0, 0}, {2, 1, 1}}), "more dimensions"));
  jet.fields[0].shape = {1 << 18, 1 << 18, 1 << 18};
  EXPECT_TRUE(jet.check_block(0, 0, {{200'000, 0, 0}, {512, 256, 256}}));
  EXPECT_TRUE(refused(jet.check_block(0, 0, {.extent = {513, 256, 256}}), "128 MiB"));
  EXPECT_TRUE(refused(jet.check_block(0, 0, {.extent = jet.fields[0].shape}), "128 MiB"));
}

TEST(Normalize, RefusesBadDeclarations) {
  using Change = void (*)(Declaration&, FieldSpec&);
  for (const auto& [words, change] : std::initializer_list<std::pair<const char*, Change>>{
           {"simulation's name is empty", [](auto&all, auto&) { all.id.name = ""; }},
           {"run's name is too long", [](auto&all, auto&) { all.id.run.assign(81, 'x'); }},
           {"step_stride", [](auto&all, auto&) { all.step_stride = 0; }},
           {"1 to 256 fields", [](auto&all, auto&) { all.fields.clear(); }},
           {"'wall' is declared twice", [](auto&, auto&rho) { rho.name = "wall"; }},
           {"4 dimensions", [](auto&, auto&rho) { rho.dimensions = 4; }},
           {"more than its 2 dimensions", [](auto&, auto&rho) { rho.dimensions = 2; }},
           {"(4, 0, 4) has no cells", [](auto&, auto&rho) { rho.shape[1] = 0; }},
           {"past the limit", [](auto&, auto&rho) { rho.shape = {1UL << 32, 1UL << 32, 1}; }},
           {"2 blocks cannot cover", [](auto&, auto&rho) { rho.shape = {1024, 1024, 1024}; }},
           {"limit for a step", [](auto&, auto&rho) { rho.blocks = UINT32_MAX; }},
           {"blocks must", [](auto&, auto&rho) { rho.blocks = 0; }},
           {"every must", [](auto&, auto&rho) { rho.every = 0; }},
           {"type is unknown", [](auto&, auto&rho) { rho.dtype = Dtype{10}; }},
           {"kind of error bound", [](auto&, auto&rho) { rho.bound = BoundKind{4}; }},
           {"fast, small, wave or best", [](auto&, auto&rho) { rho.codec = CodecMode{4}; }},
           {"field 'rho': its error bound", [](auto&, auto&rho) { rho.error = NAN; }},
           {"not negative", [](auto&, auto&rho) { rho.error = -1; }},
           {"does not fit in float32", [](auto&, auto&rho) { rho.fill_value = 1e39; }},
           {"spacing", [](auto&, auto&rho) { rho.spacing[0] = 0; }},
           {"origin", [](auto&, auto&rho) { rho.origin[0] = INFINITY; }},
           {"features_above", [](auto&, auto&rho) { rho.features_above = NAN; }},
           {"units has a control character", [](auto&, auto&rho) { rho.units = "m\n"; }},
           {"17 plugins", [](auto&, auto&rho) { rho.plugins.assign(17, "p"); }}}) {
    Declaration declaration = sample_declaration();
    change(declaration, declaration.fields[0]);
    EXPECT_TRUE(refused(normalize(declaration), words)) << words;
  }
}

TEST(Normalize, TakesLargeShapesAndTheLargestFloat) {
  Declaration declaration = sample_declaration();
  declaration.fields[0].shape = {8192, 8192, 8192};
  declaration.fields[0].blocks = 500'000;
  declaration.fields[0].fill_value = -3.4028235e38;
  EXPECT_TRUE(normalize(declaration));
}

TEST(Names, AreAnyTextWithoutControlCharacters) {
  for (const char* name : {"..", "a/b", "<b>&\"", " ", "流れ", "🌊"})
    EXPECT_TRUE(check_name("it", name)) << name;
  for (const char* name : {"\t", "\x7f", "\xc2\x9b"}) EXPECT_TRUE(refused(check_name("it", name), "control"));
  for (const char* name :
       {"caf\xe9", "\x80", "\xc0\xaf", "\xed\xa0\x80", "\xf4\x90\x80\x80", "\xff\xff\xff\xff\xff"}) {
    EXPECT_TRUE(refused(check_name("it", name), "UTF-8"));
  }
}

TEST(Names, EscapeToOneFileNameAndBack) {
  for (const std::string& name :
       {std::string(), std::string(".."), std::string(".owner"), std::string("../x"), std::string("%"),
        std::string("a\0", 2), std::string(kMaxNameBytes, '/')}) {
    const std::string escaped = layout::escape(name);
    EXPECT_TRUE(layout::is_file_name(escaped) && escaped[0] != '.') << escaped;
    EXPECT_EQ(layout::unescape(escaped), name);
  }
  for (const char* foreign : {"", ".tmp", "%2f", "%41", "%4", "a%", "%zz", "a b"}) {
    EXPECT_FALSE(layout::unescape(foreign)) << foreign;
  }
  EXPECT_EQ(layout::manifest({"my jet", "81.0"}, 7), "my%20jet/81.0/manifests/000000000007");
  EXPECT_EQ(layout::number_in("000000000007"), 7);
  for (const char* other : {"7", "", "000000000007.bak", "-00000000007"})
    EXPECT_FALSE(layout::number_in(other));
}

TEST(Difference, ShowsBothValues) {
  const Declaration existing = sample_declaration();
  Declaration offered = existing;
  offered.step_stride = 1;
  offered.fields[0].name = "p";
  offered.fields[1].shape[2] = 7;
  EXPECT_EQ(
      describe_difference(existing, offered),
      "step_stride is declared as 5, not 1; field 'rho' is declared, but missing here; "
      "field 'wall': shape is declared as (4, 6), not (4, 7); field 'p' is given here, but not declared");
}

TEST(Difference, NansAgreeAndTheLastBitDoesNot) {
  Declaration existing = sample_declaration();
  Declaration offered = existing;
  existing.fields[0].fill_value = NAN;
  offered.fields[0].fill_value = -NAN;
  EXPECT_EQ(describe_difference(existing, offered), "");
  offered.fields[0].error = std::nextafter(0.25, 1.0);
  offered.fields[0].plugins = {"a", "b"};
  EXPECT_THAT(describe_difference(existing, offered),
              testing::AllOf(testing::HasSubstr("0.25000000000000006"), testing::HasSubstr(R"(["a", "b"])")));
}

}  // namespace
}  // namespace tp
