#include "grid/model/judge_input.hpp"

#include "base/document.hpp"
#include "grid/pages/page_cache.hpp"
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

bool may_undo(const Kernel& kernel, std::string_view json) try {
  const Weighing* const model = extras_of(kernel).weighing;
  return model != nullptr && model->may_undo(Document::from_json("input", json).root());
} catch (const UserError&) {
  return false;
}

std::optional<std::string> weigh_inputs(const Kernel& kernel, Tick tick, const std::function<Survey()>& survey) {
  const Weighing* const model = extras_of(kernel).weighing;
  return model != nullptr ? model->doubt_about_inputs(tick, survey) : std::nullopt;
}

}  // namespace tickgrid::grid
