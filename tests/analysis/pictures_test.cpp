#include <gmock/gmock.h>
#include <png.h>

#include "analysis/stored_field.hpp"
#include "common/analysis/pictures/colours.hpp"

namespace tp::test {
namespace {

using analysis::Rgba;
using nlohmann::json;

// The model: the mean of the valid cells in a box.
double mean_in(const Box& box, const Extent& shape, const std::vector<double>& values) {
  double sum = 0;
  double count = 0;
  for_each_cell(intersect(box, {{}, shape}), [&](const Extent& cell) {
    const double value = values[index_of(shape, cell)];
    sum += is_valid(value) ? value : 0;
    count += is_valid(value) ? 1 : 0;
  });
  return sum / count;
}

Buffer attachment(const FieldAnalysis& result, const std::string& name) {
  return std::map(result.attachments.begin(), result.attachments.end()).at(name);
}

std::vector<Rgba> decode_png(const Buffer& file) {
  png_image image{.version = PNG_IMAGE_VERSION};
  EXPECT_TRUE(png_image_begin_read_from_memory(&image, file.data(), file.size()));
  image.format = PNG_FORMAT_RGBA;
  std::vector<Rgba> pixels(size_t{image.width} * image.height);
  EXPECT_TRUE(png_image_finish_read(&image, nullptr, pixels.data(), 0, nullptr));
  return pixels;
}

void expect_picture(const json& image, const Buffer& file, const Extent& shape,
                    const std::vector<double>& values) {
  SCOPED_TRACE(image.dump());
  const size_t axis = std::string("zyx").find(image["axis"].get<std::string>());
  const size_t up = axis == 0 ? 1 : 0;
  const size_t right = axis == 2 ? 1 : 2;
  const size_t width = image["width"];
  const size_t height = image["height"];
  const std::vector<Rgba> pixels = decode_png(file);
  ASSERT_EQ(pixels.size(), width * height);
  ASSERT_LE(std::max(width, height), 512);
  Box box;
  box.start[axis] = image["kind"] == "slice" ? shape[axis] / 2 : 0;
  box.extent[axis] = image["kind"] == "slice" ? 1 : shape[axis];
  box.extent[up] = image["cells_per_pixel"][0];
  box.extent[right] = image["cells_per_pixel"][1];
  ASSERT_GE(height * box.extent[up], shape[up]);
  ASSERT_GE(width * box.extent[right], shape[right]);
  const std::array<double, 2> range = image["range"];
  for (size_t pixel = 0; pixel < pixels.size(); ++pixel) {
    box.start[up] = (height - 1 - pixel / width) * box.extent[up];
    box.start[right] = pixel % width * box.extent[right];
    const double mean = mean_in(box, shape, values);
    const double entry = std::round((mean - range[0]) / (range[1] - range[0]) * 254);
    ASSERT_EQ(pixels[pixel], std::isnan(mean) ? Rgba{} : analysis::colour_at(entry / 254)) << pixel;
  }
}

void expect_preview(const json& preview, const Buffer& file, const Extent& shape,
                    const std::vector<double>& values) {
  const Extent bins = preview["shape"];
  const Extent size = preview["cells_per_voxel"];
  ASSERT_LE(std::ranges::max(bins), 64);
  ASSERT_EQ(file.size(), 128 + cells_in(bins) * sizeof(double));
  const auto* means = reinterpret_cast<const double*>(file.data() + 128);
  for_each_cell({{}, bins}, [&](const Extent& bin) {
    const double mean =
        mean_in({{bin[0] * size[0], bin[1] * size[1], bin[2] * size[2]}, size}, shape, values);
    ASSERT_THAT(means[index_of(bins, bin)], testing::NanSensitiveDoubleNear(mean, 1e-12));
  });
}

void expect_pictures(const FieldAnalysis& result, const Extent& shape, const std::vector<double>& values) {
  const json pictures = json::parse(result.json)["pictures"];
  ASSERT_EQ(pictures["images"].size(), 6) << pictures;
  for (const json& image : pictures["images"]) {
    expect_picture(image, attachment(result, image["name"]), shape, values);
  }
  expect_preview(pictures["preview"], attachment(result, "preview.npy"), shape, values);
}

TEST(Pictures, ShowTheMeansOfValidCellsForAnySharing) {
  std::mt19937_64 random(1);
  for (const Extent& shape : {Extent{9, 20, 31}, {70, 5, 1100}, {600, 530, 3}, {3, 2, 4500}}) {
    FieldSpec field = field_of(shape, Dtype::kFloat64);
    field.pictures = true;
    field.fill_value = kFill;
    std::vector<double> values = speckled(shape, random);
    for (double& value : values) value = is_valid(value) ? value - 0.7 : value;
    const StoredField stored(field, values, uneven_boxes(shape, 25, random));
    const FieldAnalysis result = stored.merge(stored.map(1));
    expect_pictures(result, shape, values);

    const FieldAnalysis shared_out = stored.merge(stored.map(7));
    EXPECT_EQ(shared_out.json, result.json);
    for (const auto& [name, bytes] : result.attachments) {
      EXPECT_TRUE(attachment(shared_out, name).text() == bytes.text()) << name;
    }
  }
}

// Such a field is summed with no checks, and thin blocks make a share add its blocks up itself.
TEST(Pictures, ShowAFieldWithNoInvalidCellInThinBlocks) {
  const Extent shape{12, 40, 150};
  FieldSpec field = field_of(shape, Dtype::kFloat64);
  field.pictures = true;
  std::mt19937_64 random(1);
  std::vector<double> values(cells_in(shape));
  std::ranges::generate(values, [&] { return std::normal_distribution<>()(random); });
  std::vector<Box> planes(shape[0]);
  for (uint64_t z = 0; z < shape[0]; ++z) planes[z] = {{z, 0, 0}, {1, shape[1], shape[2]}};
  const StoredField stored(field, values, planes);
  const FieldAnalysis result = stored.merge(stored.map(1));
  expect_pictures(result, shape, values);
  for (const size_t shares : {3, 12}) EXPECT_EQ(stored.merge(stored.map(shares)).json, result.json);
}

TEST(Pictures, CopeWithEmptyConstantAndExtremeFields) {
  FieldSpec field = field_of({1, 1, 2}, Dtype::kFloat64, 2);
  field.pictures = true;
  const auto expect = [&](const std::vector<double>& values, const json& range,
                          const std::vector<Rgba>& pixels) {
    const StoredField stored(field, values, {{{}, field.shape}});
    const FieldAnalysis result = stored.merge(stored.map(1));
    EXPECT_EQ(json::parse(result.json)["pictures"]["images"][0]["range"], range);
    EXPECT_EQ(decode_png(attachment(result, "slice-z.png")), pixels);
    EXPECT_EQ(result.attachments.size(), 2);
  };
  expect({NAN, NAN}, nullptr, {{}, {}});
  expect({0, NAN}, {0, 0}, {analysis::colour_at(0.5), {}});
  expect({-1.5e308, 1.5e308}, {-1.5e308, 1.5e308}, {analysis::colour_at(0), analysis::colour_at(1)});
}

TEST(Pictures, AHugeValueChangesOnlyTheMeansThatItIsIn) {
  FieldSpec field = field_of({2, 2, 128}, Dtype::kFloat64);
  field.pictures = true;
  std::vector<double> values(cells_in(field.shape), 0.3);
  values[0] = 1e35;
  const StoredField stored(field, values, {{{}, field.shape}});
  const FieldAnalysis result = stored.merge(stored.map(1));
  expect_preview(json::parse(result.json)["pictures"]["preview"], attachment(result, "preview.npy"),
                 field.shape, values);
  EXPECT_EQ(json::parse(result.json)["pictures"]["images"][0]["range"], json({0.3, 0.3}));
}

TEST(Pictures, KeepTheirProportionsUnlessOnlyASliverWouldBeLeft) {
  const auto cells_per_pixel = [](uint64_t rows, uint64_t columns) -> json {
    FieldSpec field = field_of({1, rows, columns}, Dtype::kFloat32, 2);
    field.pictures = true;
    const StoredField stored(field, std::vector<double>(rows * columns), {{{}, field.shape}});
    return stored.analyse(1)["pictures"]["images"][0]["cells_per_pixel"];
  };
  EXPECT_EQ(cells_per_pixel(400, 2000), json({4, 4}));
  EXPECT_EQ(cells_per_pixel(20, 5120), json({1, 10}));
}

TEST(Pictures, ASharesPartialHoldsOnlyWhatItCovers) {
  FieldSpec field = field_of({1, 512, 512}, Dtype::kFloat32, 2);
  field.pictures = true;
  field.holes = true;
  std::mt19937_64 random(1);
  const StoredField stored(field, speckled(field.shape, random),
                           {{{0, 0, 0}, {1, 16, 16}}, {{0, 496, 496}, {1, 16, 16}}});
  EXPECT_LT(stored.map(1)[0].size(), 512 * 16);
}

TEST(Colours, GetLighterAllTheWay) {
  double before = 0;
  for (int step = 0; step <= 64; ++step) {
    const Rgba colour = analysis::colour_at(step / 64.0);
    const auto linear = [&](size_t channel) { return std::pow(colour[channel] / 255.0, 2.2); };
    const double luminance = 0.2126 * linear(0) + 0.7152 * linear(1) + 0.0722 * linear(2);
    EXPECT_GT(luminance, before) << step;
    before = luminance;
  }
}

}  // namespace
}  // namespace tp::test
