add_nearcut_module(schedule nearcut_plan)
add_protobuf_sources(schedule messages.proto)
