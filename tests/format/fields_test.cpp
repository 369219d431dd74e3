// Integer, vector and static fields, axes and attributes.
#include <cmath>

#include "common/format/axes.hpp"
#include "common/format/envelope.hpp"
#include "format/expect.hpp"
#include "format/samples.hpp"

namespace tp {
namespace {

using testing::ElementsAre;

FieldSpec coordinates(const char* name, uint64_t size) {
  return {.name = name, .dimensions = 1, .shape = {1, 1, size}, .is_static = true};
}

TEST(Fields, BadOnesAreRefused) {
  using Change = void (*)(Declaration&, FieldSpec&);
  for (const auto
           & [words, change] : std::initializer_list<std::pair<
               const char*, Change>>{{"over 64 components",
                                      [](auto&, auto&wall) { wall.dtype = with_components(wall.dtype, 65); }},
                                     {"always lossless",
                                      [](auto&all, auto&) { all.fields[0].dtype = Dtype::kInt32; }},
                                     {"holes need a fill value", [](auto&, auto&wall) { wall.holes = true; }},
                                     {"integer from 0 to 255",
                                      [](auto&, auto&wall) { wall.fill_value = -1; }},
                                     {"integer from 0 to 255",
                                      [](auto&, auto&wall) { wall.fill_value = 0.5; }},
                                     {"integer from 0 to 255",
                                      [](auto&, auto&wall) { wall.fill_value = NAN; }},
                                     {"limit for a block is 32 MiB",
                                      [](auto&, auto&wall) { wall.shape = {1, 1 << 14, 1 << 13}; }},
                                     {"cannot have every = 2",
                                      [](auto&, auto&wall) { wall.is_static = true; }},
                                     {"more axes than it has",
                                      [](auto&, auto&wall) { wall.axis_names = {"a", "b", "c"}; }},
                                     {"axis is empty",
                                      [](auto&, auto&wall) { wall.axis_names = {"", "b", ""}; }},
                                     {"two of its axes",
                                      [](auto&, auto&wall) { wall.axis_names = {"", "b", "b"}; }},
                                     {"4 cells along axis 'z'",
                                      [](auto&all, auto&) { all.fields.push_back(coordinates("z", 5)); }},
                                     {"'wall' has an origin or spacing along axis 'y'",
                                      [](auto&all, auto&wall) {
                                        wall.spacing[1] = 2;
                                        all.fields.push_back(coordinates("y", 4));
                                      }},
                                     {"'units': its name is reserved",
                                      [](auto&, auto&wall) { wall.attributes["units"] = {}; }},
                                     {"reserved", [](auto&all, auto&) { all.attributes["_FillValue"] = {}; }},
                                     {"one number",
                                      [](auto&, auto&wall) { wall.attributes["scale_factor"] = {"2"}; }},
                                     {"only one of",
                                      [](auto&all, auto&) { all.attributes["a"] = {"2", {2}}; }},
                                     {"finite",
                                      [](auto&all, auto&) { all.attributes["a"] = {.reals = {NAN}}; }},
                                     {"control character",
                                      [](auto&all, auto&) { all.attributes["a"] = {"fine\n\x1b"}; }},
                                     {"4194305 bytes in all", [](auto&all, auto&wall) {
                                        all.attributes["a"].text.assign(kMaxAttributeBytes - 8193, '\n');
                                        wall.attributes["b"].reals.resize(1024);
                                      }}}) {
    Declaration declaration = sample_declaration();
    declaration.fields[1].dtype = Dtype::kUint8;
    change(declaration, declaration.fields[1]);
    EXPECT_TRUE(fails_with(normalize(declaration), Code::kInvalid, words)) << words;
  }
}

TEST(Fields, AStaticOneIsSentInTheFirstStepAlone) {
  Declaration jet = sample_declaration();
  jet.fields[0].is_static = true;
  EXPECT_THAT(jet.slots_in(0), ElementsAre(0, 1, 2, 3, 4));
  EXPECT_THAT(jet.slots_in(2), ElementsAre(2, 3, 4));
  EXPECT_TRUE(fails_with(jet.slot_of(1, 0, 0), Code::kInvalid, "static: send it in step 10 alone"));
}

TEST(Fields, AStaticLineNamedAsAnAxisHoldsItsCoordinates) {
  Declaration jet = sample_declaration();
  jet.fields.insert(jet.fields.end(), {coordinates("y", 4), coordinates("table", 9)});
  jet = must(normalize(jet));
  EXPECT_THAT(jet.fields[0].stretched, ElementsAre(false, true, false));
  EXPECT_FALSE(holds_coordinates(jet.fields[1]));
  EXPECT_TRUE(holds_coordinates(jet.fields[3]));
  EXPECT_EQ(serialize(must(normalize(jet))), serialize(jet));
}

TEST(Fields, DifferencesNameThem) {
  Declaration existing = sample_declaration();
  existing.attributes["re"].integers = {100};
  Declaration offered = existing;
  offered.attributes["re"] = {.reals = {100}};
  offered.fields[0].dtype = with_components(Dtype::kFloat32, 3);
  offered.fields[1].axis_names = {"", "x", "y"};
  offered.fields[1].attributes["note"].text = "new";
  EXPECT_EQ(describe_difference(existing, offered),
            "attribute 're' is declared as 100, not 100.0; "
            "field 'rho': dtype is declared as float32, not float32 x 3; "
            R"(field 'wall': axes is declared as ("y", "x"), not ("x", "y"); )"
            R"(field 'wall': attribute 'note' is declared as none, not "new")");
}

TEST(Fields, OnlyADeclarationThatUsesThemHasVersionTwo) {
  RunInfo info{sample_declaration()};
  EXPECT_EQ(wrap(FileKind::kRunInfo, info).text()[6], 1);
  info.declaration.fields[0].is_static = true;
  const Buffer file = wrap(FileKind::kRunInfo, info);
  EXPECT_EQ(file.text()[6], 2);
  EXPECT_TRUE(must(unwrap<RunInfo>(FileKind::kRunInfo, file.span())).declaration.has_static_fields());
}

TEST(Fields, ARecordFitsOnlyItsOwnNumberOfComponents) {
  Declaration jet = sample_declaration();
  const Box box{{}, {8, 300, 300}};
  jet.fields[0] = {.name = "rho", .shape = box.extent, .dtype = with_components(Dtype::kInt16, 3)};
  const std::vector<int16_t> values(box.cells() * 3, 5);
  const Record record = encode_block(jet.fields[0], 0, box, std::as_bytes(std::span(values)));
  EXPECT_EQ(record.header.chunks.size(), 8);
  EXPECT_TRUE(check_header(record.header));
  EXPECT_TRUE(check_declared(jet, record.header));
  jet.fields[0].dtype = Dtype::kFloat64;
  EXPECT_TRUE(fails_with(check_declared(jet, record.header), Code::kInvalid, "does not hold float64"));
}

}  // namespace
}  // namespace tp
