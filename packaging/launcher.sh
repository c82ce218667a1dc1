#!/bin/sh
# Runs nearcut from the relocatable archive, with its own etcd and databases of units and projections.
prefix="$(dirname "$(dirname "$(readlink -f "$0")")")"
export UDUNITS2_XML_PATH="$prefix/share/udunits/udunits2.xml" PATH="$prefix/libexec:$PATH"
export PROJ_DATA="$prefix/share/proj"
exec "$prefix/libexec/nearcut" "$@"
