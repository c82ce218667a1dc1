"""The main job in other tools."""
