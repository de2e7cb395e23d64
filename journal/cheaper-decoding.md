# Cheaper decoding
