#include "plan/inputs/join_insertion.h"

#include "filters/expression/coordinate_columns.h"

namespace nearcut {
namespace {

/// Appends the VARIABLE of each reference "INPUT:VARIABLE" of `filter`.
void append_mentioned_variables(const BoundFilter& filter, const std::string& input_name,
                                std::vector<std::string>& names) {
  for (const std::string& reference : filter.logical.referenced_names) {
    if (reference.starts_with(input_name + ":")) {
      names.push_back(reference.substr(input_name.size() + 1));
    }
  }
}

void insert_filter(std::list<BoundFilter>::iterator consumer, std::string name,
                   LogicalFilter logical, BoundQuery& bound) {
  bound.filters.insert(consumer, {.name = std::move(name),
                                  .logical = std::move(logical),
                                  .placement = consumer->placement,
                                  .copy_count = consumer->copy_count,
                                  .box = consumer->box});
}

}  // namespace

Status insert_joins(const Query& query, const InputContext& context, BoundQuery& bound) {
  for (const auto& [name, definition] : query.inputs) {
    std::vector<std::string> all_names;
    for (const BoundFilter& filter : bound.filters) {
      append_mentioned_variables(filter, name, all_names);
    }
    NEARCUT_ASSIGN_OR_RETURN(const auto dataset, context.resolve_dataset(query.dataset_name));
    NEARCUT_ASSIGN_OR_RETURN(const auto input,
                             NamedInput::bind_input(name, *definition, all_names, query.box,
                                                    dataset->grid.calendar, context));
    for (auto filter = bound.filters.begin(); filter != bound.filters.end(); ++filter) {
      std::vector<std::string> names;
      append_mentioned_variables(*filter, name, names);
      if (!names.empty()) {
        insert_filter(filter, "join", NamedInput::make_join_filter(input, std::move(names)), bound);
      }
    }
  }
  for (auto filter = bound.filters.begin(); filter != bound.filters.end(); ++filter) {
    if (!filter->get_traits().evaluates_expression) {
      continue;
    }
    if (auto coordinates = make_coordinate_filter(filter->logical.referenced_names)) {
      insert_filter(filter, "coordinates", *std::move(coordinates), bound);
    }
  }
  return {};
}

}  // namespace nearcut
