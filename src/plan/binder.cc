#include "plan/binder.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>

#include "base/text.h"
#include "plan/chain_rules.h"
#include "plan/inputs/join_insertion.h"
#include "plan/swath/pixel_chain.h"
#include "stream/planning_monitor.h"

namespace nearcut {
namespace {

constexpr std::int64_t kMaxCopyCount = 10000;

Result<BoundFilter> parse_filter(const Json& object, const FilterResolver& resolve_filter) {
  const auto written_name = JsonObjectReader(object, "filter").get_optional<std::string>("name");
  if (!written_name) {
    return make_error(ErrorCode::invalid_argument,
                      "query: filter {:.80} must be an object with a string 'name'",
                      format_json(object));
  }
  BoundFilter filter{.name = to_lower_case(trim_whitespace(*written_name))};
  JsonObjectReader parameters(object, fmt::format("filter '{}'", filter.name));
  std::ignore = parameters.find_member("name");
  NEARCUT_ASSIGN_OR_RETURN(const auto definition, resolve_filter(filter.name, parameters));
  const auto placement = parameters.get_choice("placement", {"storage", "compute", "auto"});
  if (placement && *placement != "auto") {
    filter.placement = *placement == "storage" ? Placement::storage : Placement::compute;
  }
  filter.copy_count = parameters.get_in_range<std::int64_t>("copies", 1, kMaxCopyCount).value_or(0);
  NEARCUT_ASSIGN_OR_RETURN(filter.logical, definition.parse_parameters(parameters));
  NEARCUT_RETURN_IF_ERROR(parameters.check_members());
  return filter;
}

/// Puts exactly one `decode` first, since every other filter is defined on decoded values.
Status parse_filters(const Query& query, const FilterResolver& resolve_filter, BoundQuery& bound) {
  static const Json implied_decode = {{"name", define_decode_filter().name}};
  NEARCUT_ASSIGN_OR_RETURN(bound.filters.emplace_back(),
                           parse_filter(implied_decode, resolve_filter));
  for (const Json* object : query.filters) {
    NEARCUT_ASSIGN_OR_RETURN(BoundFilter filter, parse_filter(*object, resolve_filter));
    if (!filter.get_traits().decodes_values) {
      bound.filters.push_back(std::move(filter));
    } else if (object == query.filters.front()) {
      bound.filters.front() = std::move(filter);
    }
  }
  for (BoundFilter& filter : bound.filters) {
    filter.box = query.box;
  }
  return {};
}

std::vector<std::string> list_stored_names(const Dataset& dataset) {
  std::vector<std::string> names;
  for (const DatasetVariable& variable : dataset.variables) {
    names.push_back(variable.name);
  }
  return names;
}

class Binder {
 public:
  Binder(const Query& query, BoundQuery& bound) : query_(query), bound_(bound) {}

  /// Adds the query's dataset, and each one that a reference "DATASET:VARIABLE" names.
  Status bind_inputs(const DatasetResolver& resolve_dataset) {
    NEARCUT_ASSIGN_OR_RETURN(bound_.inputs.emplace_back().dataset,
                             resolve_dataset(query_.dataset_name));
    stored_names_ = list_stored_names(get_dataset());
    for (const BoundFilter& filter : bound_.filters) {
      for (const std::string& reference : filter.logical.referenced_names) {
        const std::string prefix = reference.substr(0, reference.find(':') + 1);
        const std::string name = prefix.substr(0, prefix.size() - 1);
        if (std::ranges::count(bound_.inputs, prefix, &BoundInput::name_prefix) == 0 &&
            !query_.inputs.contains(name)) {
          NEARCUT_ASSIGN_OR_RETURN(auto dataset, resolve_dataset(name));
          bound_.inputs.push_back({std::move(dataset), prefix});
        }
      }
    }
    return {};
  }

  Status bind_columns() {
    is_referenced_.resize(stored_names_.size());
    for (const BoundFilter& filter : bound_.filters) {
      for (const std::string& reference : filter.logical.referenced_names) {
        if (const auto index = find_name(stored_names_, reference)) {
          is_referenced_[*index] = true;
        }
      }
    }
    NEARCUT_RETURN_IF_ERROR(bind_chain());
    // A filter may also name a statistic of a flag, which then is no default output either.
    const std::vector<std::size_t> outputs = list_stored_outputs();
    mark_referenced_sources();
    if (outputs != list_stored_outputs()) {
      NEARCUT_RETURN_IF_ERROR(bind_chain());
    }
    NEARCUT_RETURN_IF_ERROR(check_output_names());
    if (bound_.result_ids.empty()) {
      return make_missing_output_error();
    }
    return {};
  }

 private:
  /// The furthest that an element of the query's "variables" has got in any stream.
  enum class NameState : std::uint8_t { unknown, operand, output };

  const Dataset& get_dataset() const { return *bound_.inputs.front().dataset; }

  bool has_filter(bool FilterTraits::* trait) const {
    return std::ranges::any_of(
        bound_.filters, [&](const BoundFilter& filter) { return filter.get_traits().*trait; });
  }

  /// Returns the variables of the query's dataset that start as outputs, in their order. By
  /// default, a flag is none if it would be averaged, and an integer variable none if filters that
  /// do more than masking read it.
  std::vector<std::size_t> list_stored_outputs() const {
    std::vector<std::size_t> indices;
    // A name that the dataset lacks may be created by a filter.
    for (const std::string& name : query_.variable_names) {
      if (const auto index = find_name(stored_names_, name);
          index && std::ranges::count(indices, *index) == 0) {
        indices.push_back(*index);
      }
    }
    const bool only_masks = std::ranges::all_of(bound_.filters, [](const BoundFilter& filter) {
      const FilterTraits& traits = filter.get_traits();
      return traits.decodes_values || traits.joins_columns || traits.is_predicate;
    });
    const bool averages_values = has_filter(&FilterTraits::averages_values);
    for (std::size_t index = 0; index < stored_names_.size() && query_.variable_names.empty();
         ++index) {
      const DatasetVariable& variable = get_dataset().variables[index];
      const bool is_auxiliary =
          is_referenced_[index] && variable.is_flag && !only_masks && stored_names_.size() > 1;
      if (!is_auxiliary && !(averages_values && variable.kind == VariableKind::flag)) {
        indices.push_back(index);
      }
    }
    return indices;
  }

  void mark_referenced_sources() {
    for (const BoundFilter& filter : bound_.filters) {
      for (const ColumnId id : filter.referenced_ids) {
        const ColumnLineage& lineage = bound_.get_column(id).lineage;
        if (lineage.stored_origin != nullptr && lineage.input_index == 0) {
          is_referenced_[lineage.stored_origin - get_dataset().variables.data()] = true;
        }
      }
    }
  }

  void add_stored_variable(std::size_t input_index, std::size_t variable_index, bool is_output) {
    const auto& [dataset, name_prefix] = bound_.inputs[input_index];
    StreamVariable& variable = bound_.stored_variables.emplace_back(
        describe_stored_variable(dataset->variables[variable_index]));
    variable.name = name_prefix + variable.name;
    variable.is_output = is_output;
    variable.lineage.input_index = input_index;
    add_column(variable, /*producer=*/nullptr);
  }

  void add_stored_variables() {
    const std::vector<std::size_t> outputs = list_stored_outputs();
    for (const std::size_t index : outputs) {
      add_stored_variable(0, index, /*is_output=*/true);
    }
    for (std::size_t input = 0; input < bound_.inputs.size(); ++input) {
      for (std::size_t index = 0; index < bound_.inputs[input].dataset->variables.size(); ++index) {
        if (input > 0 || std::ranges::count(outputs, index) == 0) {
          add_stored_variable(input, index, /*is_output=*/false);
        }
      }
    }
  }

  void add_column(StreamVariable& variable, const BoundFilter* producer) {
    variable.id = static_cast<ColumnId>(bound_.columns.size());
    bound_.columns.push_back({variable.name, variable.kind, variable.lineage, producer});
  }

  Status bind_chain() {
    bound_.columns.clear();
    bound_.stored_variables.clear();
    add_stored_variables();
    name_states_.assign(query_.variable_names.size(), NameState::unknown);
    Schema schema{.grid = get_dataset().grid, .variables = bound_.stored_variables};
    update_name_states(schema);
    for (auto filter = bound_.filters.begin(); filter != bound_.filters.end(); ++filter) {
      if (std::all_of(filter, bound_.filters.end(), [](const BoundFilter& later) {
            return later.logical.referenced_names.empty();
          })) {
        std::erase_if(schema.variables, std::not_fn(&StreamVariable::is_output));
      }
      const bool has_input = !schema.variables.empty();
      if (const Status status = bind_filter(*filter, schema); !status) {
        if (!has_input) {
          NEARCUT_RETURN_IF_ERROR(check_output_names());
        }
        return status;
      }
      update_name_states(schema);
      poll_planning_interruption();
    }
    bound_.result_ids = list_output_ids(schema);
    return {};
  }

  static std::vector<ColumnId> list_output_ids(const Schema& schema) {
    std::vector<ColumnId> ids;
    for (const StreamVariable& variable : schema.variables) {
      if (variable.is_output) {
        ids.push_back(variable.id);
      }
    }
    return ids;
  }

  Status bind_filter(BoundFilter& filter, Schema& schema) {
    filter.default_ids = list_output_ids(schema);
    filter.referenced_ids.clear();
    filter.computed_ids.clear();
    for (const std::string& reference : filter.logical.referenced_names) {
      // The filter reports an unknown name, and chooses among variables of the same name.
      if (const Result<std::size_t> index = find_variable(schema, reference)) {
        for (const StreamVariable& variable : schema.variables) {
          if (variable.name == schema.variables[*index].name) {
            filter.referenced_ids.push_back(variable.id);
          }
        }
      } else if (filter.get_traits().evaluates_expression) {
        NEARCUT_RETURN_IF_ERROR(check_replaced_flag(filter, reference));
      }
    }
    if (filter.logical.bind_columns) {
      NEARCUT_RETURN_IF_ERROR(filter.logical.bind_columns(schema));
    }
    for (StreamVariable& variable : schema.variables) {
      if (variable.id == ColumnId::unassigned) {
        add_column(variable, &filter);
        filter.computed_ids.push_back(variable.id);
      }
    }
    if (!filter.get_traits().joins_columns) {
      std::erase_if(schema.variables, std::mem_fn(&StreamVariable::is_joined));
    }
    return check_variable_count(filter.name, list_output_ids(schema).size());
  }

  /// Explains why `name` is unknown, if it is that of a flag which its average has replaced.
  Status check_replaced_flag(const BoundFilter& filter, const std::string& name) const {
    for (const BoundColumn& column : bound_.columns) {
      const BoundColumn* source = bound_.find_source(column);
      if (source != nullptr && source->kind == VariableKind::flag && source->name == name &&
          column.lineage.is_average && column.producer->get_traits().averages_values) {
        return make_flag_order_error(filter, name, *column.producer);
      }
    }
    return {};
  }

  void update_name_states(const Schema& schema) {
    for (std::size_t index = 0; index < name_states_.size(); ++index) {
      if (name_states_[index] == NameState::output) {
        continue;
      }
      if (const auto column = find_variable(schema, query_.variable_names[index])) {
        name_states_[index] =
            schema.variables[*column].is_output ? NameState::output : NameState::operand;
      }
    }
    valid_names_ = stored_names_;
    for (const StreamVariable& variable : schema.variables) {
      if (variable.is_output && !find_name(valid_names_, variable.name)) {
        valid_names_.push_back(variable.name);
      }
    }
  }

  /// Requires that the dataset has each of the query's "variables", or that a filter outputs it.
  Status check_output_names() const {
    for (std::size_t index = 0; index < name_states_.size(); ++index) {
      const std::string& name = query_.variable_names[index];
      if (name_states_[index] == NameState::unknown) {
        return make_error(ErrorCode::invalid_argument,
                          "unknown variable '{}' in dataset '{}'; valid variables: {}", name,
                          query_.dataset_name, join_names(valid_names_));
      }
      if (name_states_[index] == NameState::operand) {
        return make_error(ErrorCode::invalid_argument,
                          "'variables' has '{}', which only filters can read; name the variable "
                          "that it is computed from, or 'derive' a copy of it",
                          name);
      }
    }
    return {};
  }

  tl::unexpected<Error> make_missing_output_error() const {
    if (query_.variable_names.empty() && has_filter(&FilterTraits::averages_values) &&
        std::ranges::all_of(get_dataset().variables, [](const DatasetVariable& variable) {
          return variable.kind == VariableKind::flag;
        })) {
      return make_error(ErrorCode::invalid_argument,
                        "dataset '{}' has only flag variables ({}), which are averaged only if "
                        "'variables' names them",
                        query_.dataset_name, join_names(stored_names_));
    }
    return make_error(ErrorCode::invalid_argument,
                      "the query has no output variable; name one in 'variables'");
  }

  const Query& query_;
  BoundQuery& bound_;
  std::vector<std::string> stored_names_;
  /// For each variable of the query's dataset, whether a filter names it or a statistic of it.
  std::vector<bool> is_referenced_;
  std::vector<NameState> name_states_;
  /// The stored variables, and the outputs of the latest stream.
  std::vector<std::string> valid_names_;
};

}  // namespace

Status bind_query(const Query& query, const FilterResolver& resolve_filter,
                  const InputContext& context, BoundQuery& bound) {
  NEARCUT_RETURN_IF_ERROR(parse_filters(query, resolve_filter, bound));
  NEARCUT_RETURN_IF_ERROR(insert_joins(query, context, bound));
  Binder binder(query, bound);
  NEARCUT_RETURN_IF_ERROR(binder.bind_inputs(context.resolve_dataset));
  NEARCUT_RETURN_IF_ERROR(bind_pixel_filters(query, bound));
  return binder.bind_columns();
}

Status restore_column_ids(const BoundQuery& bound, const BoundFilter& filter,
                          std::vector<StreamVariable>& variables) {
  for (StreamVariable& variable : variables) {
    if (variable.id != ColumnId::unassigned || variable.role != ColumnRole::value) {
      continue;
    }
    const auto id = std::ranges::find_if(filter.computed_ids, [&](ColumnId candidate) {
      const BoundColumn& column = bound.get_column(candidate);
      return column.name == variable.name &&
             column.lineage.operand_ids == variable.lineage.operand_ids;
    });
    if (id == filter.computed_ids.end()) {
      return make_error(ErrorCode::internal, "filter '{}' computes '{}', which it has not bound",
                        filter.name, variable.name);
    }
    variable.id = *id;
  }
  return {};
}

void prune_columns(BoundQuery& bound) {
  std::vector<bool> is_needed(bound.columns.size());
  const auto mark_columns = [&](const std::vector<ColumnId>& ids) {
    for (const ColumnId id : ids) {
      is_needed[static_cast<std::size_t>(id)] = true;
    }
  };
  mark_columns(bound.result_ids);
  for (BoundFilter& filter : std::views::reverse(bound.filters)) {
    for (const ColumnId id : filter.computed_ids) {
      if (is_needed[static_cast<std::size_t>(id)]) {
        is_needed[static_cast<std::size_t>(id)] = false;
        mark_columns(bound.get_column(id).lineage.operand_ids);
      }
    }
    mark_columns(filter.referenced_ids);
    mark_columns(filter.default_ids);
    filter.needed_columns = is_needed;
  }
  // Tasks follow the segments of the query's dataset, so they read one of its variables.
  BoundFilter& decode = bound.filters.front();
  if (std::ranges::none_of(bound.stored_variables, [&](const StreamVariable& variable) {
        return variable.lineage.input_index == 0 && is_column_needed(decode, variable.id);
      })) {
    decode.needed_columns.front() = true;
  }
}

}  // namespace nearcut
