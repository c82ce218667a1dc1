# Status of the targets of 0.3
