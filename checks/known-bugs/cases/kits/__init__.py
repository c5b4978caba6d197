"""What the cases of one part share, on top of the rig."""
