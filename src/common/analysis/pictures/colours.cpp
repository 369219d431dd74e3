#include "common/analysis/pictures/colours.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace tp::analysis {
namespace {

uint8_t encode_srgb(double linear) {
  linear = std::clamp(linear, 0.0, 1.0);
  const double encoded = linear <= 0.0031308 ? 12.92 * linear : 1.055 * std::pow(linear, 1 / 2.4) - 0.055;
  return static_cast<uint8_t>(std::lround(255 * encoded));
}

// The matrices are those that define Björn Ottosson's Oklab colour space.
Rgba from_oklab(double lightness, double a, double b) {
  const double l = std::pow(lightness + 0.3963377774 * a + 0.2158037573 * b, 3);
  const double m = std::pow(lightness - 0.1055613458 * a - 0.0638541728 * b, 3);
  const double s = std::pow(lightness - 0.0894841775 * a - 1.2914855480 * b, 3);
  return {encode_srgb(4.0767416621 * l - 3.3077115913 * m + 0.2309699292 * s),
          encode_srgb(-1.2684380046 * l + 2.6097574011 * m - 0.3413193965 * s),
          encode_srgb(-0.0041960863 * l - 0.7034186147 * m + 1.7076147010 * s), 255};
}

}  // namespace

// A spiral in Oklab. Its chroma dips around cyan, where sRGB has little room.
Rgba colour_at(double position) {
  const double lightness = std::lerp(0.25, 0.94, position);
  const double hue = std::lerp(310, 102, position) * std::numbers::pi / 180;
  const double chroma = 0.088 + 0.22 * std::pow(position - 0.36, 2);
  return from_oklab(lightness, chroma * std::cos(hue), chroma * std::sin(hue));
}

}  // namespace tp::analysis
