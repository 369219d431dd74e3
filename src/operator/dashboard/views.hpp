// The board as the page and as Prometheus read it.
#pragma once

#include "common/usage/store_usage.hpp"
#include "operator/dashboard/board.hpp"

namespace tp::dashboard {

std::string pool_json(const Board& board);

// In Prometheus's text format, version 0.0.4.
std::string metrics_text(const Board& board, const StoreUsage& usage = {});

}  // namespace tp::dashboard
