# A hot row's readers start again

