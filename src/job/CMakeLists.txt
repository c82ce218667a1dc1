add_nearcut_module(job nearcut_executor nearcut_ingest)
add_protobuf_sources(job detached/job_messages.proto usage.proto)
