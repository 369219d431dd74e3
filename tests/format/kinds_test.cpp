// Version 3 of a declaration: many axes, booleans, complex values, narrowed doubles, nodal boxes and long
// attributes.
#include <filesystem>
#include <fstream>

#include "common/format/axes.hpp"
#include "common/format/envelope.hpp"
#include "common/format/narrowing.hpp"
#include "format/expect.hpp"
#include "format/samples.hpp"

namespace tp {
namespace {

Buffer stored_waves(const char* name) {
  std::ifstream file(std::filesystem::path(STORED_FILES) / name);
  return Buffer(std::string(std::istreambuf_iterator(file), {}));
}

// tests/fields/waves.cpp wrote them.
TEST(Kinds, AStoredDeclarationAndItsManifestStillOpen) {
  const Buffer file = stored_waves("waves-3.declaration");
  EXPECT_EQ(file.text()[6], 3);
  const Declaration run = must(normalize(must(unwrap<RunInfo>(FileKind::kRunInfo, file.span())).declaration));
  const auto field = [&](const char* name) { return run.fields[must(run.field_named(name))]; };
  EXPECT_EQ(axes_of(field("f"))[1], (FieldAxis{"energy", 3, 2, 4}));
  EXPECT_EQ(field("psi").dtype, Dtype::kComplex128);
  EXPECT_EQ(field("wet").dtype, Dtype::kBool);
  EXPECT_EQ(std::pair(field("t").dtype, given_type(field("t"))), std::pair(Dtype::kFloat32, Dtype::kFloat64));
  EXPECT_EQ(field("flux").nodal, (std::array{false, false, true}));
  EXPECT_EQ(run.attributes.at("species").texts.at(1), "ion");
  const Manifest step = must(decode_manifest(run, stored_waves("waves-1.manifest").span()));
  EXPECT_EQ(step.fields.at(0).blocks.at(1).box, Box::of({0, 1, 0, 0, 0}, {2, 2, 4, 5, 6}));
}

TEST(Kinds, ABoxOfThreeAxesIsStoredAsItAlwaysWas) {
  const Box box{{1, 2, 3}, {4, 5, 6}};
  EXPECT_EQ(serialize(box), serialize(std::pair(box.start, box.extent)));
}

TEST(Kinds, OnlyLongAttributesAreAbridgedAndNeedVersionThree) {
  RunInfo info{sample_declaration()};
  std::string& text = info.declaration.attributes["a"].text;
  text.assign(16383, 'x');
  EXPECT_EQ(info.format_version(), 1);
  EXPECT_EQ(describe_difference(info.declaration, Declaration(info.declaration).abridged()), "");
  text += 'x';
  EXPECT_EQ(info.format_version(), 3);
  const Declaration brief = Declaration(info.declaration).abridged();
  EXPECT_LT(brief.attribute_bytes(), 100);
  text.back() = 'y';
  EXPECT_NE(describe_difference(brief, Declaration(info.declaration).abridged()), "");
}

}  // namespace
}  // namespace tp
