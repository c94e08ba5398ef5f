#include "grid/judge_input.hpp"

#include "base/document.hpp"
#include "grid/page_cache.hpp"
#include "tickgrid/judging.hpp"

namespace tickgrid::grid {

void judge_input(const Kernel& kernel, std::string_view json, Tick tick) try {
  const auto* const judge = dynamic_cast<const Judging*>(&kernel);
  if (judge == nullptr) return;
  PageReader pages;
  pages.use(kernel.imported, nullptr);
  judge->judge_input(Document::from_json("input", json).root(), tick, pages);
} catch (const DamagedPage&) {
  // This machine's copy of the pages may be damaged, and that is no fault of the input.
  return;
}

}  // namespace tickgrid::grid
