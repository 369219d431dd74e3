// Checks of untrusted declarations.
#include <cmath>

#include "common/format/axes.hpp"
#include "common/format/derived.hpp"
#include "common/format/narrowing.hpp"
#include "common/format/nodal.hpp"
#include "common/format/seats.hpp"
#include "common/format/text.hpp"

namespace tp {
namespace {

Result<> check_type(const FieldSpec& field) {
  if (is_known(field.dtype)) return {};
  return fail(Code::kInvalid, "its type is unknown, or has over {} components", kMaxComponents);
}

Result<> check_shape(const FieldSpec& field) {
  if (field.dimensions < 1 || field.dimensions > 3) {
    return fail(Code::kInvalid, "it has {} dimensions, and must have 1 to 3", field.dimensions);
  }
  if (field.outer.size() > (field.dimensions == 3 ? kStackAxes : 0)) {
    return fail(Code::kInvalid, "it has too many axes before its grid's");
  }
  for (const FieldAxis& axis : field.outer) {
    if (axis.length <= INT32_MAX) continue;
    return fail(Code::kInvalid, "only its last three axes may be over {} long, but another is {}", INT32_MAX,
                axis.length);
  }
  const Point shape = field.domain().lengths();
  const uint64_t most = kMaxFieldCells / components_of(field.dtype);
  uint64_t cells = 1;
  for (size_t axis = 0; axis < kMaxAxes; ++axis) {
    const uint64_t length = shape[axis];
    if (axis + field.rank() < kMaxAxes && length != 1) {
      return fail(Code::kInvalid, "its shape has more than its {} dimensions", field.dimensions);
    }
    if (length == 0) return fail(Code::kInvalid, "its shape {} has no cells", axes_text(field, shape));
    if (length > most / cells) {
      return fail(Code::kInvalid, "its shape {} is past the limit of {} cells", axes_text(field, shape),
                  most);
    }
    cells *= length;
  }
  return {};
}

Result<> check_blocks(const FieldSpec& field) {
  if (field.unstored) return fail(Code::kInvalid, "only a derived field can keep its analyses alone");
  if (field.blocks == 0) return fail(Code::kInvalid, "blocks must be at least 1");
  if (field.every == 0) return fail(Code::kInvalid, "every must be at least 1");
  if (field.is_static && field.every != 1) {
    return fail(Code::kInvalid, "a static field is sent once, so it cannot have every = {}", field.every);
  }
  if (!field.holes && field.domain().cells() * counted_size(field.dtype) > field.blocks * kMaxBlockBytes) {
    return fail(Code::kInvalid, "{} blocks cannot cover shape {}, since the limit for a block is {}",
                field.blocks, axes_text(field, field.shape), block_limit_text(field.dtype));
  }
  return {};
}

// Beyond 2^53, a fill value may have been rounded on its way into a double.
ValueRange range_of_fill_values(Dtype dtype) {
  return with_scalar(dtype, []<class T>(T /*zero*/) {
    return ValueRange{std::max<double>(std::numeric_limits<T>::lowest(), -0x1p53 + 1),
                      std::min<double>(static_cast<double>(std::numeric_limits<T>::max()), 0x1p53 - 1)};
  });
}

Result<> check_integers(const FieldSpec& field) {
  if (!is_integer(field.dtype)) return {};
  if (field.bound != BoundKind::kLossless && field.error != 0) {
    return fail(Code::kInvalid, "{} are always lossless, so it cannot have an error bound",
                is_bool(field.dtype) ? "booleans" : "integers");
  }
  if (is_bool(field.dtype)) {
    if (!field.fill_value) return {};
    return fail(Code::kInvalid, "booleans cannot have a fill value: holes read as false");
  }
  if (field.holes && !field.fill_value) {
    return fail(Code::kInvalid, "integers have no NaN, so its holes need a fill value");
  }
  const double fill = field.fill_value.value_or(0);
  const ValueRange range = range_of_fill_values(field.dtype);
  if (fill == std::floor(fill) && fill >= range.min && fill <= range.max) return {};
  return fail(Code::kInvalid, "its fill value is {}, but for {} must be an integer from {:.0f} to {:.0f}",
              fill, name_of(field.dtype), range.min, range.max);
}

Result<> check_encoding(const FieldSpec& field) {
  if (field.bound > BoundKind::kPointwise) return fail(Code::kInvalid, "its kind of error bound is unknown");
  if (field.codec > CodecMode::kWave)
    return fail(Code::kInvalid, "its codec must be fast, small, wave or best");
  if (!std::isfinite(field.error) || field.error < 0) {
    return fail(Code::kInvalid, "its error bound must be finite and not negative, but is {}", field.error);
  }
  if (field.bound > BoundKind::kAbsolute && field.error >= 1) {
    return fail(Code::kInvalid, "a relative error bound must be below 1, but is {}", field.error);
  }
  // Halfway from the largest float32 to the next power of two: 3.4028235e38, as people type it, is below.
  constexpr double kRoundsToInfinity = 0x1.ffffffp127;
  const double fill = field.fill_value.value_or(0);
  if (scalar_of(field.dtype) == Dtype::kFloat32 && std::isfinite(fill) &&
      std::abs(fill) >= kRoundsToInfinity) {
    return fail(Code::kInvalid, "its fill value {} does not fit in float32", fill);
  }
  return {};
}

Result<> check_axis_grid(double origin, double spacing) {
  if (!std::isfinite(origin)) return fail(Code::kInvalid, "its origin must be finite");
  if (!std::isnormal(spacing)) return fail(Code::kInvalid, "its spacing must be finite and not zero");
  return {};
}

Result<> check_grid(const FieldSpec& field) {
  for (const FieldAxis& axis : field.outer) {
    if (Result<> checked = check_axis_grid(axis.origin, axis.spacing); !checked) return checked;
  }
  for (size_t axis = 0; axis < 3; ++axis) {
    if (Result<> checked = check_axis_grid(field.origin[axis], field.spacing[axis]); !checked) return checked;
  }
  for (size_t axis = 0; axis + field.dimensions < 3; ++axis) {
    if (field.nodal[axis]) return fail(Code::kInvalid, "it is nodal along an axis that it does not have");
    if (field.periodic[axis])
      return fail(Code::kInvalid, "it is periodic along an axis that it does not have");
  }
  return {};
}

Result<> check_description(const FieldSpec& field) {
  if ((field.features_above || field.pictures || !field.plugins.empty()) && !takes_analyses(field)) {
    return fail(Code::kInvalid, "features, pictures and plugins are not for a field {}",
                field.outer.empty() ? "that is nodal and has holes" : "of more than three axes");
  }
  if (field.features_above && std::isnan(*field.features_above)) {
    return fail(Code::kInvalid, "features_above must be a number, not NaN");
  }
  if (field.plugins.size() > kMaxPlugins) {
    return fail(Code::kInvalid, "it has {} plugins, and the limit is {}", field.plugins.size(), kMaxPlugins);
  }
  for (const std::string& plugin : field.plugins) {
    if (auto named = check_name("a plugin's name", plugin); !named) return named;
  }
  if (auto checked = check_attributes(field.attributes); !checked) return checked;
  return field.units.empty() ? Result<>() : check_name("the text of its units", field.units);
}

Result<> check_over_time(const FieldSpec& field) {
  const OverTime& asked = field.over_time;
  if (asked.longest() > kMaxWindowSteps)
    return fail(Code::kInvalid, "a window has {} steps, and the limit is {}", asked.longest(),
                kMaxWindowSteps);
  if (field.is_static && asked.longest() > 0)
    return fail(Code::kInvalid, "a static field does not change, so it has no statistics over steps");
  if (is_complex(field.dtype) && std::ranges::max(std::span(asked.windows).subspan(1)) > 0)
    return fail(Code::kInvalid, "complex values have a mean over steps, but no variance, minimum or maximum");
  return {};
}

// Only whole steps are deleted. Whoever counts on the room should learn at once that it will not come.
Result<> check_drops(const std::vector<FieldSpec>& fields, bool needs_no_window) {
  for (const FieldSpec& field : fields) {
    if (!field.over_time.drops_snapshots || field.is_static) continue;
    if (!needs_no_window &&
        std::ranges::none_of(fields, [](const FieldSpec& any) { return any.over_time.longest() > 0; }))
      return fail(Code::kInvalid, "field '{}' has drop_snapshots, but no field has a window", field.name);
    for (const FieldSpec& other : fields) {
      if (other.is_static || other.over_time.drops_snapshots || field.every % other.every != 0) continue;
      return fail(
          Code::kInvalid,
          "field '{0}' has drop_snapshots, but all its steps also hold '{1}', and steps are deleted whole: "
          "give '{1}' drop_snapshots too, a larger `every`, or a simulation of its own",
          field.name, other.name);
    }
  }
  return {};
}

Result<> check_derived_drops(const Declaration& declaration) {
  std::vector<FieldSpec> fields(declaration.derived.size());
  std::ranges::transform(declaration.derived, fields.begin(), &Derivation::field);
  return check_drops(fields, false);
}

Result<> check_size_of_attributes(const Declaration& declaration) {
  size_t count = declaration.attributes.size();
  for (const FieldSpec& field : declaration.fields) count += field.attributes.size();
  for (const Derivation& one : declaration.derived) count += one.field.attributes.size();
  if (count > kMaxDeclaredAttributes)
    return fail(Code::kInvalid, "there are {} attributes in all, and the limit is {}", count,
                kMaxDeclaredAttributes);
  const size_t bytes = declaration.attribute_bytes();
  if (bytes <= kMaxAttributeBytes) return {};
  return fail(Code::kInvalid,
              "the attributes have {} bytes in all, and the limit is {}: send large tables as static fields",
              bytes, kMaxAttributeBytes);
}

}  // namespace

Result<> normalize_field(FieldSpec& field) {
  if (auto named = check_name("a field's name", field.name); !named) return named;
  for (const auto check : {check_type, check_shape, check_encoding, check_integers, check_narrowing,
                           check_axis_names, check_grid, check_description, check_over_time}) {
    if (auto checked = check(field); !checked) {
      return fail(Code::kInvalid, "field '{}': {}", field.name, checked.error().message);
    }
  }
  if (field.bound == BoundKind::kLossless || field.error == 0) {
    field.bound = BoundKind::kLossless;
    field.error = 0;
  }
  if (field.fill_value == 0.0) field.fill_value = 0.0;  // Serializing drops the sign of a zero.
  return {};
}

Result<Declaration> normalize(Declaration declaration) {
  if (auto named = check_name("the simulation's name", declaration.id.name); !named)
    return fail(named.error());
  if (auto named = check_name("the run's name", declaration.id.run); !named) return fail(named.error());
  if (declaration.step_stride < 1) {
    return fail(Code::kInvalid, "step_stride must be at least 1, but is {}", declaration.step_stride);
  }
  std::vector<FieldSpec>& fields = declaration.fields;
  if (declaration.writers > kMaxWriters)
    return fail(Code::kInvalid, "a run has {} writers, and the limit is {}", declaration.writers,
                kMaxWriters);
  if (declaration.writers > 0 &&
      (!fields.empty() || declaration.first_step != 0 || declaration.step_stride != 1))
    return fail(Code::kInvalid,
                "a run that declares its writers cannot declare fields, first_step or step_stride");
  if (declaration.writers == 0 && (fields.empty() || fields.size() > kMaxFields)) {
    return fail(Code::kInvalid, "a simulation must have 1 to {} fields, but has {}", kMaxFields,
                fields.size());
  }
  const Result<> described = check_size_of_attributes(declaration).and_then([&] {
    return check_attributes(declaration.attributes);
  });
  if (!described) return fail(described.error());
  uint64_t blocks = 0;
  for (FieldSpec& field : fields) {
    if (auto checked = normalize_field(field); !checked) return fail(checked.error());
    if (auto checked = check_blocks(field); !checked) {
      return fail(Code::kInvalid, "field '{}': {}", field.name, checked.error().message);
    }
    blocks += field.blocks;
  }
  if (blocks > kMaxBlocksPerStep) {
    return fail(Code::kInvalid, "the fields have {} blocks in all, and the limit for a step is {}", blocks,
                kMaxBlocksPerStep);
  }
  std::ranges::sort(fields, {}, &FieldSpec::name);
  if (const auto twin = std::ranges::adjacent_find(fields, {}, &FieldSpec::name); twin != fields.end()) {
    return fail(Code::kInvalid, "field '{}' is declared twice", twin->name);
  }
  return check_expiry(declaration.expiry)
      .and_then(
          [&] { return check_drops(fields, !declaration.derived.empty() || !declaration.keep_if.empty()); })
      .and_then([&] { return link_coordinates(fields); })
      .and_then([&] { return normalize_derivations(declaration); })
      .and_then([&] { return check_derived_drops(declaration); })
      .and_then([&] { return check_condition(declaration); })
      .map([&] { return std::move(declaration); });
}

}  // namespace tp
