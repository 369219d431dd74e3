#include "settings.hpp"

#include <fnmatch.h>
#include <strings.h>

#include <charconv>
#include <cmath>
#include <filesystem>
#include <mutex>
#include <sstream>

namespace tp::adios {
namespace {

bool same_word(const std::string& given, const char* word) { return strcasecmp(given.c_str(), word) == 0; }

template <class T>
T number_in(const std::string& key, const std::string& text, T least) {
  T number{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || end != text.data() + text.size() || !std::isfinite(number) || number < least)
    refuse("parameter {} needs a number of at least {}, but has {}", key, least, quoted_text(text));
  return number;
}

size_t choice_in(const std::string& key, const std::string& text, std::initializer_list<const char*> words) {
  const auto* found = std::ranges::find_if(words, [&](const char* word) { return same_word(text, word); });
  if (found == words.end())
    refuse("parameter {} must be one of {}, but is {}", key, fmt::join(words, ", "), quoted_text(text));
  return found - words.begin();
}

bool truth_in(const std::string& key, const std::string& text) {
  return choice_in(key, text, {"true", "false", "on", "off", "yes", "no"}) % 2 == 0;
}

// Nothing unless the pattern matches. The variable's own name fits best, and then the longest pattern.
std::optional<size_t> fit_of(const std::string& pattern, const std::string& variable) {
  const auto spells = [](char given, char own) {
    return given == (own == ',' || own == ';' || own == ' ' ? '?' : own);
  };
  if (std::ranges::equal(pattern, variable, spells)) return SIZE_MAX;
  if (pattern.empty() || fnmatch(pattern.c_str(), variable.c_str(), 0) == 0) return pattern.size();
  return std::nullopt;
}

// A program may change its folder between two openings.
std::string lasting_path(const std::string& given) {
  static std::mutex mutex;
  static std::map<std::string, std::string> found;
  const std::scoped_lock lock(mutex);
  if (std::error_code ignored; std::filesystem::exists(given, ignored))
    found[given] = std::filesystem::absolute(given);
  return found.try_emplace(given, given).first->second;
}

// NAME, if the key is "PREFIX.NAME".
std::optional<std::string> name_after(const std::string& key, const char* prefix) {
  const size_t dot = key.find('.');
  return dot != std::string::npos && same_word(key.substr(0, dot), prefix)
             ? std::optional(key.substr(dot + 1))
             : std::nullopt;
}

void set_options(const std::string& key, const std::string& text, tidepool::Derived& field) {
  std::istringstream entries(text);
  for (std::string entry; entries >> entry;) {
    const size_t colon = std::min(entry.find(':'), entry.size());
    const std::string value = entry.substr(std::min(colon + 1, entry.size()));
    const size_t option = choice_in(key, entry.substr(0, colon),
                                    {"mean_over", "variance_over", "min_over", "max_over", "store",
                                     "pictures", "drop_snapshots", "features_above", "units", "plugin"});
    const std::array windows{&field.mean_over, &field.variance_over, &field.min_over, &field.max_over};
    const std::array flags{&field.store, &field.pictures, &field.drop_snapshots};
    if (option < windows.size()) {
      *windows[option] = number_in<int64_t>(key, value, 1);
    } else if (option < windows.size() + flags.size()) {
      *flags[option - windows.size()] = truth_in(key, value);
    }
    if (same_word(entry.substr(0, colon), "features_above"))
      field.features_above = number_in(key, value, std::numeric_limits<double>::lowest());
    if (same_word(entry.substr(0, colon), "units")) field.units = value;
    if (same_word(entry.substr(0, colon), "plugin")) field.plugins.push_back(value);
  }
}

std::vector<tidepool::Derived> derived_in(const std::map<std::string, std::string>& parameters,
                                          const Settings& settings) {
  std::vector<tidepool::Derived> all;
  for (const auto& [key, text] : parameters) {
    const std::optional<std::string> name = name_after(key, "Derive");
    if (!name) continue;
    tidepool::Field bound;
    settings.set_bound(*name, bound);
    all.push_back({*name, text, bound.abs_error, bound.rel_error, bound.pointwise_error, settings.codec});
  }
  for (const auto& [key, text] : parameters) {
    const std::optional<std::string> name = name_after(key, "DeriveOptions");
    if (!name) continue;
    const auto field = std::ranges::find(all, *name, &tidepool::Derived::name);
    if (field == all.end()) refuse("parameter {} needs a parameter Derive with that name", quoted_text(key));
    set_options(key, text, *field);
  }
  return all;
}

}  // namespace

Settings::Settings(const std::map<std::string, std::string>& parameters) {
  const auto add_bounds = [&](const std::string& key, const std::string& text,
                              double tidepool::Field::*kind) {
    std::istringstream entries(text);
    for (std::string entry; entries >> entry;) {
      if (entry.find_first_of(",;") != std::string::npos)
        refuse("parameter {} has {}: put only spaces between bounds, and ? for a name's comma or semicolon",
               key, quoted_text(entry));
      const size_t colon = entry.rfind(':');
      const bool has_pattern = colon != std::string::npos;
      bounds.push_back({has_pattern ? entry.substr(0, colon) : "", kind,
                        number_in(key, has_pattern ? entry.substr(colon + 1) : entry, 0.0)});
      if (std::ranges::count(bounds, bounds.back().pattern, &Bound::pattern) > 1)
        refuse("parameter {} has {}, but those variables already have a bound", key, quoted_text(entry));
    }
  };
  for (const auto& [key, text] : parameters) {
    if (same_word(key, "Pool")) pool = text;
    if (same_word(key, "Name")) name = text;
    if (same_word(key, "Run")) run = text;
    if (same_word(key, "KeepIf")) keep_if = text;
    if (same_word(key, "Finish")) finishes = truth_in(key, text);
    if (same_word(key, "SkipDeleted")) skips_deleted = truth_in(key, text);
    if (same_word(key, "AppendAfterSteps")) append_after = number_in<int64_t>(key, text, INT32_MIN);
    if (same_word(key, "OpenTimeoutSecs")) open_timeout_s = number_in(key, text, 0.0);
    if (same_word(key, "Codec"))
      codec = static_cast<tidepool_codec>(choice_in(key, text, {"fast", "small", "best", "wave"}));
    if (same_word(key, "AbsError")) add_bounds(key, text, &tidepool::Field::abs_error);
    if (same_word(key, "RelError")) add_bounds(key, text, &tidepool::Field::rel_error);
    if (same_word(key, "PointwiseError")) add_bounds(key, text, &tidepool::Field::pointwise_error);
  }
  derived = derived_in(parameters, *this);
  if (pool.empty()) refuse("the engine needs the parameter Pool, with the path of a pool file");
  pool = lasting_path(pool);
}

std::string Settings::simulation(const std::string& path) const {
  if (name) return *name;
  const std::filesystem::path file = path.substr(0, path.find_last_not_of('/') + 1);
  constexpr std::array<std::string_view, 4> kExtensions{".bp", ".bp4", ".bp5", ".sst"};
  return std::ranges::count(kExtensions, file.extension().string()) > 0 ? file.stem() : file.filename();
}

int64_t Settings::kept_of(int64_t steps) const {
  return std::min(steps, append_after < 0 ? std::max<int64_t>(steps + append_after + 1, 0) : append_after);
}

bool Settings::set_bound(const std::string& variable, tidepool::Field& field) const {
  std::map<size_t, std::vector<const Bound*>> by_fit;
  for (const Bound& bound : bounds) {
    if (const std::optional<size_t> fit = fit_of(bound.pattern, variable)) by_fit[*fit].push_back(&bound);
  }
  if (by_fit.empty()) return false;
  const std::vector<const Bound*>& best = by_fit.rbegin()->second;
  const Bound& tightest = *std::ranges::min(best, {}, &Bound::error);
  for (const Bound* other : best) {
    if (other->kind == tightest.kind || tightest.error == 0) continue;
    refuse("variable {} has bounds of two kinds, from {} and {}: give it one by name", quoted_text(variable),
           quoted_text(tightest.pattern), quoted_text(other->pattern));
  }
  field.*tightest.kind = tightest.error;
  return true;
}

}  // namespace tp::adios
